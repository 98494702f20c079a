//! `cordon lab pack`: copies of services that other machines use as they are.
//!
//! A build depends on the system's headers and libraries. A machine whose own differ would want a
//! compiler, or make another build than the rest of its fleet. So a packed copy is never built again.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cordon_native::identity::{libraries, loader_of};
use cordon_sandbox::Built;

use super::{Inputs, Recipe};

/// The module of a packed service.
const MODULE: &str = "build/packed.module";
/// The libraries that its server needs.
pub const LIBRARIES: &str = "build/libraries";
/// These work only with the machine's own loader.
const OF_THE_C_LIBRARY: [&str; 6] =
    ["libc.so", "libm.so", "libdl.so", "libpthread.so", "librt.so", "libresolv.so"];

/// Builds the service in `dir`, unless it is packed.
pub fn build(dir: &Path) -> Result<Built> {
    #[derive(serde::Deserialize)]
    struct Service {
        name: String,
    }
    let path = dir.join(MODULE);
    let Ok(module) = fs::read(&path) else { return Ok(cordon_sandbox::build(dir)?) };
    let Service { name } = toml::from_str(&fs::read_to_string(dir.join("service.toml"))?)?;
    Ok(Built { name, digest: blake3::hash(&module).into(), path, warnings: Vec::new() })
}

/// Each of `services` is a folder, or the name of a built-in service. Its copy is `out/NAME`.
pub fn pack(services: &[PathBuf], out: &Path) -> Result<()> {
    let (dirs, names): (Vec<_>, Vec<_>) = services.iter().cloned().partition(|it| it.is_dir());
    let names = names.iter().filter_map(|it| it.to_str()).collect();
    let scratch = tempfile::tempdir()?;
    for (name, service) in Inputs::load(&dirs, &names, scratch.path())?.0 {
        let (draft, copy) = (out.join(format!(".{name}")), out.join(&name));
        anyhow::ensure!(
            !copy.exists() || copy.join(MODULE).exists(),
            "{} is in the way, and is not a packed service: give another `--out`",
            copy.display()
        );
        let write = || -> Result<()> {
            _ = fs::remove_dir_all(&draft);
            copy_folder(&service.dir, &draft, &|path| path != service.dir.join("build"))?;
            fs::create_dir_all(draft.join(LIBRARIES))?;
            fs::copy(&service.built.path, draft.join(MODULE))?;
            if let Some(recipe) = &service.recipe {
                copy_libraries(recipe, &draft.join(LIBRARIES))?;
            }
            _ = fs::remove_dir_all(&copy);
            Ok(fs::rename(&draft, &copy)?)
        };
        write().with_context(|| format!("cannot write {}", copy.display()))?;
        println!("{}", copy.display());
    }
    Ok(())
}

fn copy_libraries(recipe: &Recipe, into: &Path) -> Result<()> {
    let program = recipe.program();
    let loader = loader_of(&fs::read(&program)?).context("the server names no loader")?;
    for (name, path) in libraries(&loader, &program, &recipe.dir)? {
        let is_of_c = OF_THE_C_LIBRARY.iter().any(|it| name.starts_with(it));
        if !is_of_c && !path.canonicalize()?.starts_with(&recipe.dir) {
            fs::copy(path, into.join(name))?;
        }
    }
    Ok(())
}

/// Copies the files and folders under `from` that are `wanted`.
pub fn copy_folder(from: &Path, to: &Path, wanted: &dyn Fn(&Path) -> bool) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (path, copy) = (entry.path(), to.join(entry.file_name()));
        match wanted(&path) {
            true if path.is_dir() => copy_folder(&path, &copy, wanted)?,
            true => drop(fs::copy(&path, &copy)?),
            false => {}
        }
    }
    Ok(())
}
