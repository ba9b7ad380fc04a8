//! Node and the dependencies in `package.json`.

use crate::fixture::Fixture;

const FIELDS: &str = "runtime = ' Node'\nhandler = 'index.handler'";

fn evaluate_expression(fixture: &Fixture, expression: &str) -> String {
    let mut root = fixture.build_root(FIELDS);
    assert!(!root.list_task_files().contains(&".npmrc".to_owned()));
    root.config
        .command
        .splice(1.., ["--print".into(), expression.into()]);
    root.run_command()
}

#[test]
fn dependencies_are_installed_once() {
    let fixture = Fixture::new(
        r#"printf '\357\273\277{"dependencies": {"ms": "2.1.3"}, "scripts": {"prepare": "false"}}' > package.json
        echo fund=false > .npmrc"#,
    );
    for _ in 0..2 {
        let expression = "require('ms')('1s') + typeof require('clonesafe').generateId";
        assert_eq!(evaluate_expression(&fixture, expression), "1000function");
    }
    assert_eq!(fixture.count_messages("Installing"), 1);

    fixture.run_shell("touch yarn.lock");
    fixture.assert_refused(FIELDS, "install them first");
    fixture.run_shell("echo '{' > package.json");
    fixture.assert_refused(FIELDS, "package.json is not a JSON object");
}

#[test]
fn installed_modules_keep_their_symlinks_and_an_unknown_id_library_is_refused() {
    let fixture = Fixture::new(
        r#"mkdir -p node_modules/.store/node_modules && cd node_modules
        ln -s .store/node_modules/outer outer
        cd .store/node_modules && mkdir outer nanoid
        echo 'module.exports = require("nanoid")' > outer/index.js
        echo 'module.exports = "inner"' > nanoid/index.js
        echo '{"name": "nanoid", "version": "2.0.0"}' > nanoid/package.json"#,
    );
    assert_eq!(evaluate_expression(&fixture, "require('outer')"), "inner");
    fixture
        .run_shell("sed -i s/2.0.0/99.0.0/ node_modules/.store/node_modules/nanoid/package.json");
    fixture.assert_refused(FIELDS, "cannot reseed the copy of nanoid");
}

#[test]
fn bundled_id_library_in_an_unknown_form_is_refused() {
    let fixture = Fixture::new("echo 'function a(b){return b+=122192928e5}' > index.js");
    fixture.assert_refused(FIELDS, "mark uuid as external");
}

#[test]
fn bundled_generator_in_an_unknown_form_is_refused() {
    for (name, source) in [
        (
            "jsbn",
            "p[i++]=65536*Math.random();function nextBytes(){s.init(p),p.fill(0);return s.next()}",
        ),
        ("pure-uuid", "this.mul=f(88,81,244,45);throw`UUID:`"),
        (
            "seedrandom",
            "o={entropy:!0};new C(o.entropy?[s,p]:s??n.plugins).g(6)",
        ),
    ] {
        let fixture = Fixture::new(&format!("echo '{source}' > index.js"));
        fixture.assert_refused(FIELDS, &format!("mark {name} as external"));
    }
}
