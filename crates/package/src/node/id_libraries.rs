//! The random state that ID libraries keep in private variables, as [patterns](super::code_pattern).

/// The packages that must contain one of their [`STATES`], each from a major version on.
pub(super) const PACKAGES: [(&str, u32); 13] = [
    ("@faker-js/faker", 6),
    ("@lukeed/uuid", 0),
    ("bson", 1),
    ("chance", 1),
    ("faker", 5),
    ("hexoid", 0),
    ("hyperid", 0),
    ("nanoid", 4),
    ("uid", 2),
    ("uniqid", 0),
    ("uuid", 3),
    ("uuidv7", 0),
    ("xid-js", 0),
];

pub(super) struct State {
    pub package_name: &'static str,
    /// Matches once in each copy of the library, also in one that has none of `forms`. The runtime
    /// detects a pool of bytes without it.
    pub fingerprint: Option<&'static str>,
    /// For each release: a pattern whose `@` starts an expression that runs when the state is
    /// created, and the arguments of `registerReseeder`. No `$name` may be in the scope of a parameter
    /// such as `_`, which would shadow a minified variable.
    pub forms: &'static [(&'static str, &'static str)],
}

pub(super) const STATES: &[State] = &[
    State {
        package_name: "@faker-js/faker",
        fingerprint: Some("@initByArray($seed, $seed.length)"),
        forms: &[(
            "$twister.initGenrand(@ Math|new .. random|getTime",
            "(generateSeed) => $twister.initByArray(generateSeed(), 4)",
        )],
    },
    State {
        package_name: "@faker-js/faker",
        fingerprint: Some("@this.nextU32() >>> 5"),
        forms: &[(
            "this.states = @$states; this.index = $index; } nextU32()",
            "(generateSeed) => this.seed(generateSeed())",
        )],
    },
    State {
        package_name: "@lukeed/uuid",
        fingerprint: Some("$i & 1 && $i > 1 && $i < @11"),
        forms: &[(
            "(!$pool || $index + 16 > .. $pool = @ ... $pool[ ... 64 ... 128",
            "() => $pool = undefined",
        )],
    },
    State {
        package_name: "bson",
        fingerprint: Some("$id[7] = $field[3]; $id[8] = $field[4]; @$id[11] ="),
        forms: &[
            (
                "null .. $field = @ .. (5); $id[4] = $field[0]; ... $id[8] = $field[4]; $id[11] =",
                "() => $field = null",
            ),
            (
                "$class.PROCESS_UNIQUE ??= @$bytes.randomBytes(5)",
                "() => $class.PROCESS_UNIQUE = null",
            ),
        ],
    },
    State {
        package_name: "bson",
        fingerprint: Some("$id[4] = ($machine >> 16) & 0xff; @$id[8] = ... $id[11] ="),
        forms: &[(
            "MACHINE_ID = @parseInt(Math.random() * 0xffffff, 10)",
            "(generateSeed) => MACHINE_ID = generateSeed()[0] >>> 8",
        )],
    },
    State {
        package_name: "bson",
        fingerprint: None,
        forms: &[(
            "getInc|get_inc ... $class.index = (@$class.index + 1) % 0xffffff|0x1000000",
            "(generateSeed) => $class.index = generateSeed()[0] >>> 8, $class",
        )],
    },
    State {
        package_name: "bson-objectid",
        fingerprint: None,
        forms: &[(
            "$machine = @Math.floor( .. Math.random() .. $index = $class.index = parseInt(",
            "(generateSeed) => { [$machine, $index] = generateSeed().map((word) => word >>> 8) }",
        )],
    },
    State {
        package_name: "chance",
        fingerprint: None,
        forms: &[(
            "$seed = @Math.floor( .. Math.random() .. this.N = 624; ... this.init_genrand($seed)",
            "(generateSeed) => this.init_by_array(generateSeed(), 4)",
        )],
    },
    State {
        package_name: "dd-trace",
        fingerprint: None,
        forms: &[(
            "~randomFillSync (@$pool); $batch = ($batch + 1) % 8192",
            "() => { $pool.fill(0); $batch = 0 }",
        )],
    },
    State {
        package_name: "faker",
        fingerprint: None,
        forms: &[(
            "$twister.init_genrand(@new Date().getTime() % 1000000000)",
            "(generateSeed) => $twister.init_by_array(generateSeed(), 4)",
        )],
    },
    State {
        package_name: "hexoid",
        fingerprint: Some("@substring($count = 0, $length - 2)"),
        forms: &[(
            "(!$prefix || .. 256 .. $prefix = @''; ... Math.random() ... \
             $prefix = $prefix.substring($count = 0,",
            "() => $prefix = undefined",
        )],
    },
    State {
        package_name: "hyperid",
        fingerprint: Some("@$generate.uuid = $uuid(); $generate.decode ="),
        forms: &[(
            "$generate.uuid = $uuid(); $generate.decode = ... \
             $id = @$encode($generate.uuid, $isUrlSafe); $count = Math.floor(",
            "() => $id = $encode($generate.uuid = $uuid(), $isUrlSafe)",
        )],
    },
    // jsrsasign and others contain this generator. Its key is the pool from the time of loading, so
    // each first use replaces that, also in a worker. A minifier moves `init` into the header of the
    // loop, and may change its receiver to `($state = new Arcfour)`.
    State {
        package_name: "jsbn",
        fingerprint: Some("~nextBytes 65536 * Math.random() ... .@init( ... .next()"),
        forms: &[(
            "~nextBytes .init(@$pool); .. $index = 0; $index < $pool.length; ++$index) .. \
             $pool[$index] = 0; ... $state.next()",
            "($pool.forEach((_, index, bytes) => bytes[index] = __clonesafeGenerateSeed()[0] & 255), \
             () => $state = null)",
        )],
    },
    State {
        package_name: "nanoid",
        fingerprint: None,
        forms: &[(
            "(!$pool || $pool.length < $size) { $pool = @Buffer.allocUnsafe( .. \
             ($pool); $offset = 0; .. ($offset + $size > $pool.length) ~andom",
            // The result of `random` is a view, which keeps the discarded pool alive.
            "() => { if ($pool) __clonesafeExemptArray($pool); $pool = undefined }",
        )],
    },
    State {
        package_name: "nanoid",
        fingerprint: Some("Wrong ID size ... @latin1"),
        forms: &[(
            "Wrong ID size ... ($offset + $size > $pool.length) { $length = Math.max($next, $size) \
             ... $pool = @$bytes.toString('latin1'); $offset = 0",
            "() => { $pool = String(); $offset = $next = 0 }",
        )],
    },
    State {
        package_name: "nuid",
        fingerprint: None,
        forms: &[(
            "@this.setPre(); this.initSeqAndInc(); this.fillSeq()",
            "() => { this.setPre(); this.initSeqAndInc() }, this",
        )],
    },
    // The constructor's own seeding leaves few bits of the state random, so all of it is replaced.
    State {
        package_name: "pure-uuid",
        fingerprint: Some("~UUID: @this.mul = .. 0x58, 0x51, 0xf4, 0x2d"),
        forms: &[(
            "~UUID: this.mask = .. this.state = @ .. this.inc .. this.next()",
            "arguments[0] === undefined ? \
             (generateSeed) => this.state = this.state.map(() => generateSeed()[0] & 255) : Boolean",
        )],
    },
    // mathjs passes the time as the seed. A saved state in the options continues a deliberate sequence.
    // The library's own entropy is from the time of loading, so `$key`, into which the seed is mixed,
    // starts with random bytes. A minifier may reuse `$seed` once that has been mixed in.
    State {
        package_name: "seedrandom",
        fingerprint: Some("~plugins @entropy: true|! ... .entropy ? [ ... .g("),
        forms: &[(
            ".entropy ? [$seed, .. ] : ... 3), @$key); $cipher = new",
            "(($seed == null || arguments[1] == true || arguments[1]?.entropy) && \
             $key.push(...new Uint8Array(new Uint32Array(__clonesafeGenerateSeed()).buffer)), \
             !arguments[1]?.state?.S && \
             ($key.length || Number.isFinite($seed) && Math.abs($seed - Date.now()) < 6e4) ? \
             (generateSeed) => $cipher = new $cipher.constructor(\
             [...new Uint8Array(new Uint32Array(generateSeed()).buffer)]) : Boolean)",
        )],
    },
    State {
        package_name: "sjcl",
        fingerprint: None,
        forms: &[(
            "~addEntropy $library.random = @new $library.prng(6)",
            "(generateSeed) => Object.assign($library.random, new $library.prng(6)) \
             .addEntropy(Array.from({ length: 8 }, generateSeed).flat(), 1024)",
        )],
    },
    State {
        package_name: "uid",
        fingerprint: Some("@substring($index, $index++ +"),
        forms: &[(
            "(!$pool || $index + .. $pool = @'' ... Math.random() ... \
             $pool.substring($index, $index++ +",
            "() => $pool = undefined",
        )],
    },
    State {
        package_name: "uid",
        fingerprint: None,
        forms: &[(
            "(!$pool || $index + $count > .. $pool = @ .. $index = 0; .. \
             $id += $digits[$pool[$index++]]; return $id.substring(0,",
            "() => $pool = undefined",
        )],
    },
    State {
        package_name: "undici",
        fingerprint: None,
        forms: &[(
            "~randomFillSync $offset = @0; .. ($pool ??= Buffer. allocUnsafe|allocUnsafeSlow .. \
             [$pool[$offset++], $pool[$offset++],",
            "() => $offset = $pool.fill(0).length",
        )],
    },
    // All workers have one MAC address, and those of two hosts can have one PID.
    State {
        package_name: "uniqid",
        fingerprint: Some("process.pid ? @process.pid.toString(36) ... networkInterfaces"),
        forms: &[(
            "$pid = @ .. process.pid ? process.pid.toString(36) ... parseInt( .. replace(",
            "(generateSeed) => $pid = generateSeed().slice(2).map((word) => word.toString(36)).join(String())",
        )],
    },
    State {
        package_name: "uuid",
        fingerprint: None,
        forms: &[(
            "~randomFillSync ($offset > $pool.length - 16) .. ($pool); $offset = @0; .. \
             $pool.slice($offset, $offset += 16)",
            "() => $offset = $pool.fill(0).length, $pool",
        )],
    },
    State {
        package_name: "uuid",
        fingerprint: Some("+= @12219292800000"),
        forms: &[
            (
                "$options.clockseq : $sequence; ... $copy = $node = @[ .. $bytes[5]]",
                "() => $node = $sequence = undefined",
            ),
            (
                "$copy = [ .. $bytes[5]]; .. $options._v6 .. $copy[0] |= 1; .. $node = @$copy",
                "() => $node = undefined",
            ),
            (
                "$node = @[ .. $bytes[4], $bytes[5]]; $sequence = .. $bytes[6] << 8 ... clockseq",
                "(generateSeed) => $node = $node.map((_, index) => generateSeed()[0] & 255 | !index)",
            ),
            (
                "$state.msecs ??= @- Infinity|1 ... $state.nsecs ??= 0",
                "() => $state.node = $state.msecs = undefined",
            ),
        ],
    },
    State {
        package_name: "uuid",
        fingerprint: None,
        forms: &[(
            "$state.msecs ??= @- Infinity|1 ... $state.seq ??= 0",
            "() => $state.node = $state.msecs = undefined",
        )],
    },
    State {
        package_name: "uuidv7",
        fingerprint: Some("@getRandomValues(this.buffer); this.cursor = 0"),
        forms: &[(
            "(this.cursor >= this.buffer.length) .. getRandomValues(this.buffer); this.cursor = @0",
            "() => this.cursor = this.buffer.length, this",
        )],
    },
    State {
        package_name: "ws",
        fingerprint: None,
        forms: &[(
            "~randomFillSync generateMask ... $offset = @0; $mask[0] = $pool[$offset++]",
            "() => $offset = $pool.fill(0).length",
        )],
    },
    State {
        package_name: "xid-js",
        fingerprint: Some("@writeUIntBE($counter, 9, 3) .. encodeString"),
        forms: &[(
            "$id.writeUIntBE( .. @4, 3); $id.writeUInt16BE( .. 7); ... $counter += 1; $id.writeUIntBE(",
            "(generateSeed) => { $id.writeUInt32BE(generateSeed()[0], 4); [$id[8], $counter] = generateSeed() }",
        )],
    },
];
