//! Libraries that accept no subclass of `float` get a payload's number with more digits than that has.

use super::try_deploy_files;
use crate::harness::Cluster;

const SOURCE: &str = r#"
import decimal, pickle
import msgspec, yaml
from orjson import dumps

class Rate(msgspec.Struct):
    rate: float

class Codec:
    encode = dumps

encoder = msgspec.json.Encoder(enc_hook=lambda value: "hook")
assert isinstance(encoder, msgspec.json.Encoder) and pickle.loads(pickle.dumps(dumps)) is dumps

def handler(event, context):
    rate = event["rate"]
    for encode in (dumps, msgspec.json.encode):
        try:
            raise AssertionError(encode([rate, object()]))
        except TypeError:
            pass
    assert msgspec.convert(event, Rate) == Rate(float(rate)) and event["rate"] is rate
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(event)) == msgspec.to_builtins(event)
    return [
        Codec().encode(rate).decode(),
        dumps([rate, decimal.Decimal(1)], default=str).decode(),
        msgspec.json.encode(Rate(rate)).decode(),
        encoder.encode([rate, object()]).decode(),
        yaml.safe_dump(event),
        yaml.dump(event),
    ]
"#;

#[tokio::test]
async fn long_fraction_keeps_its_digits_in_orjson_msgspec_and_yaml() {
    const RATE: &str = "0.3333333333333333333333";
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'python'\nhandler = 'app.handler'\nclone_check.enabled = false";
    let requirements = "msgspec==0.23.0\norjson==3.13.0\npyyaml==6.0.5";
    let files = [("app.py", SOURCE), ("requirements.txt", requirements)];
    (try_deploy_files(&cluster, settings, &files).await).assert_success();
    let (client, payload) = (cluster.get_client(), format!(r#"{{"rate": {RATE}}}"#));
    let response = client.invoke_until_acknowledged("inline", "rate", &payload);
    let expected = [
        "N",
        r#"[N,"1"]"#,
        r#"{"rate":N}"#,
        r#"[N,"hook"]"#,
        "rate: N\n",
        "rate: N\n",
    ];
    let expected = expected.map(|text| text.replace('N', RATE));
    assert_eq!(response.await.parse_json(), serde_json::json!(expected));
}
