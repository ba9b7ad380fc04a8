# A minified bundle of jsrsasign repeated ECDSA nonces

**Found by** the tester for the runtimes. After `esbuild --minify` or terser, all workers got equal values from jsrsasign, jsbn, sm-crypto, seedrandom and mathjs, and `deploy` succeeded.
`jsencrypt`, `pure-uuid` and `seedrandom` with `entropy` repeated without a bundler too.

**Cause.** The patterns for jsbn and seedrandom matched only unminified code. Neither had a fingerprint, so `deploy` did not notice a miss.
The inserted callback also shadowed a pool that a minifier had named `_`.
seedrandom takes its `entropy` from the time of loading, and `pure-uuid` had no pattern.

**Fix.** The patterns match the output of esbuild, terser and UglifyJS. All three libraries have a fingerprint, so `deploy` refuses a bundled copy in another form.
Each seedrandom generator without a seed or with `entropy` gets 16 random bytes in its key, also if a worker creates it.

**Test.** `runtimes::minified_libraries::only_seeded_generators_repeat_in_the_output_of_each_minifier` and `node::bundled_generator_in_an_unknown_form_is_refused`.

**Cost.** One call of `randomFillSync` for each such seedrandom generator. An affected function must be deployed again, and a key that has signed in several workers must be replaced.
