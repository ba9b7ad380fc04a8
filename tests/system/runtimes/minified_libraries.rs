//! The generators whose code a minifier restructures, as installed and in the output of each minifier.

use std::fs;

use tokio::process::Command;

use crate::harness::Cluster;

const CLONE_COUNT: usize = 4;
const PACKAGE: &str = r#"{"dependencies": {"jsbn": "1.1.0", "jsencrypt": "3.5.4", "pure-uuid": "2.0.0",
    "seedrandom": "3.0.5"},
    "devDependencies": {"esbuild": "0.28.2", "terser": "5.51.4", "uglify-js": "3.19.3"}}"#;
const BUILD_SCRIPT: &str = "npm install && PATH=$PWD/node_modules/.bin:$PATH &&
    esbuild installed.js --bundle --platform=node --external:jsencrypt --outfile=bundle.js &&
    esbuild installed.js --bundle --platform=node --minify --outfile=esbuild.js &&
    terser bundle.js --compress --mangle --toplevel --output terser.js &&
    uglifyjs bundle.js --compress --mangle --output uglify.js && npm prune --omit=dev";
const GENERATORS: &str = "const { SecureRandom } = require('jsbn');
const seedrandom = require('seedrandom');
const UUID = require('pure-uuid');
const encrypter = new (require('jsencrypt'))();
const seededGenerator = new UUID.PCG(1);
encrypter.setPublicKey(process.env.PUBLIC_KEY);
module.exports = {
    jsbn: () => {
        const bytes = new Array(16);
        new SecureRandom().nextBytes(bytes);
        return bytes;
    },
    jsencrypt: () => encrypter.encrypt('text'),
    pure_uuid: () => new UUID(4).format(),
    seedrandom: seedrandom(),
    seedrandom_time: seedrandom(Date.now()),
    seedrandom_entropy: seedrandom('text', { entropy: true }),
    seedrandom_entropy_flag: seedrandom('text', true),
    seedrandom_entropy_in_handler: () => seedrandom('text', { entropy: true })(),
    seeded: seedrandom('text'),
    seeded_in_handler: () => seedrandom('text')(),
    seeded_pcg: () => seededGenerator.next(),
};";
const HANDLER: &str = "const { publicKey } = require('crypto').generateKeyPairSync('rsa', { modulusLength: 1024 });
process.env.PUBLIC_KEY = publicKey.export({ type: 'spki', format: 'pem' });
const generators = ['installed', 'bundle', 'esbuild', 'terser', 'uglify'].flatMap((file) =>
    Object.entries(require(`./${file}.js`)).map(([name, generate]) => [`${name}/${file}`, generate]));
const generateValues = () => Object.fromEntries(generators.map(([row, generate]) => [row, `${generate()}`]));
generateValues();
exports.handler = async () => generateValues();";
const MANIFEST: &str = "name = 'minified'\nruntime = 'node'\nhandler = 'index.handler'
probes = [{payload = '{}'}]\nmax_invocations_per_worker = 1\nclone_check.enabled = false";

#[tokio::test]
async fn only_seeded_generators_repeat_in_the_output_of_each_minifier() {
    let cluster = Cluster::start_default().await;
    let directory = cluster.create_directory("minified");
    for (path, content) in [
        ("package.json", PACKAGE),
        ("installed.js", GENERATORS),
        ("index.js", HANDLER),
        ("function.toml", MANIFEST),
    ] {
        fs::write(directory.join(path), content).unwrap();
    }
    let mut command = Command::new("sh");
    (command.args(["-c", BUILD_SCRIPT]).current_dir(&directory))
        .env("npm_config_audit", "false")
        .env("npm_config_prefer_offline", "true");
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    (cluster.try_deploy(directory, &[]).await).assert_success();

    let mut rows = (cluster.collect_clone_values("minified", "{}", CLONE_COUNT)).await;
    assert_eq!(rows.len(), 5 * 11, "{rows:?}");
    rows.retain(|row, values| {
        let is_seeded = row.starts_with("seeded");
        values.len() != if is_seeded { 1 } else { CLONE_COUNT }
    });
    assert!(rows.is_empty(), "{rows:?}");
}
