//! Writes the sample requests and the modules in `services/` again.

use std::fs;
use std::path::Path;

fn main() -> anyhow::Result<()> {
    for service in cordon_stock::SERVICES {
        let folder =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../services").join(service.name);
        for old in ["attack", "benign", "build", "legit"].map(|name| folder.join(name)) {
            if old.exists() {
                fs::remove_dir_all(old)?;
            }
        }
        service.write_samples(&folder, 4)?;
        fs::create_dir(folder.join("benign"))?;
        for index in 0..3 {
            // Seeds from the far end, so that `legit/` never repeats an enrolled request.
            fs::write(folder.join(format!("benign/{index:02}")), service.legit(u64::MAX - index))?;
        }
        let built = cordon_sandbox::build(&folder)?;
        println!(
            "{}: {} bytes, {} warnings",
            built.name,
            built.path.metadata()?.len(),
            built.warnings.len()
        );
    }
    Ok(())
}
