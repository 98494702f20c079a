//! Aligns the program so that the kernel can map its code with huge pages, which the lab's crowded hosts need.
//! That costs nine bits of its address's randomness, so a build for production goes without.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var_os("CARGO_FEATURE_LAB").is_some() {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
