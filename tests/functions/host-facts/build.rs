//! Binds symbols at their first call, which is the default for C and C++.

fn main() {
    println!("cargo::rustc-link-arg=-Wl,-z,lazy");
}
