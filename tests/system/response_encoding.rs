//! The SDK's runtime and the real `awslambdaric` encode the same results.

use serde_json::json;

use crate::harness::Cluster;
use crate::python_hooks::write_aws_function;
use crate::sql::invoke_until_answered;

const SOURCE: &str = "import collections, datetime, enum, http, typing, uuid
from decimal import Decimal
Money = collections.namedtuple('Money', 'amount currency')
class Refund(typing.NamedTuple):
    total: Money
class Row:
    def _asdict(self): return {'id': b'1'}
class Page(dict):
    def _asdict(self): return {'items': list(self)}
class Currency(str, enum.Enum):
    EUR = 'eur'
class Rate(float, enum.Enum):
    STANDARD = 0.19
class Reversed(list):
    def __iter__(self): return reversed(self)
class Masked(dict):
    def items(self): return [(key, '*') for key in self]
def handler(event, context): return eval(event.get('expression', '0'))";

const ACCEPTED_EXPRESSIONS: [&str; 14] = [
    "[None, True, 1, -0.0, 1e22, 2**70, 'é\\U0001f4b3\\n\\x7f', (), {}]",
    "b'{\"raw\":1}'",
    "{'body': 'é'.encode(), b'key': [b'']}",
    "{None: 0, False: 1, 2: 2, 1.5: 3, '2': 4}",
    "[Decimal('0.10'), Decimal('12345678901234567.89'), Decimal('1E+3'), b'a']",
    "Money(Decimal('1.50'), b'EUR')",
    "{'refunds': [Refund(Money(1, 'EUR'))]}",
    "[Row(), Page(a=1)]",
    "[Currency.EUR, Rate.STANDARD, http.HTTPStatus.OK]",
    "{Currency.EUR: 1, Rate.STANDARD: 2, http.HTTPStatus.OK: 3}",
    "[collections.OrderedDict(b=1, a=2), collections.Counter('aab')]",
    "[Reversed([1, 2]), Masked(pan='4111')]",
    "datetime.date(2020, 1, 1).isocalendar()",
    "eval('[' * 150 + ']' * 150)",
];
const REFUSED_EXPRESSIONS: [&str; 6] = [
    "[b'\\xff']",
    "[bytearray(1)]",
    "{1}",
    "uuid.UUID(int=1)",
    "datetime.date(2020, 1, 1)",
    "{(): 1}",
];

#[tokio::test]
async fn responses_equal_those_of_awslambdaric_apart_from_spaces() {
    let cluster = Cluster::start_default().await;
    let aws_directory = write_aws_function(&cluster, "aws", SOURCE);
    let directory = cluster.write_python_function("sdk", SOURCE, "clone_check.enabled = false");
    for directory in [aws_directory, directory] {
        cluster.deploy_directory(directory, &[]).await;
    }
    let encode = async |name, expression| {
        let response = invoke_until_answered(&cluster, name, json!({"expression": expression}));
        let response = response.await;
        (response.is_acknowledged()).then(|| response.body.replace(' ', ""))
    };
    for expression in ACCEPTED_EXPRESSIONS.into_iter().chain(REFUSED_EXPRESSIONS) {
        let expected = encode("aws", expression).await;
        let is_refused = REFUSED_EXPRESSIONS.contains(&expression);
        assert_eq!(expected.is_none(), is_refused, "{expression}");
        assert_eq!(encode("sdk", expression).await, expected, "{expression}");
    }
}
