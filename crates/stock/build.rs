//! Cargo does not know that `include_dir!` reads the services.

fn main() {
    println!("cargo::rerun-if-changed=../../services");
}
