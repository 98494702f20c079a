//! Compiles a service's `sources` and its libFuzzer harness into a program.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cordon_compiler::Language;
use rayon::prelude::*;

use super::config::{Budget, Config};
use super::flags;
use super::tree::absolute;
use crate::{Error, Harness};

/// Without the optimiser, frames are so large that a recursion which fits a server's stack would be a fault.
/// Old C is accepted as most compilers accept it.
const FLAGS: &str = "-O1 -fPIE -fno-builtin -fwrapv -fno-strict-aliasing -fno-stack-protector \
    -U_FORTIFY_SOURCE -D__DATE__=\"1970-01-01\" -D__TIME__=\"00:00:00\" -fno-color-diagnostics -w \
    -Wno-implicit-function-declaration -Wno-implicit-int -Wno-int-conversion \
    -Wno-incompatible-function-pointer-types";
const CPP_ENDINGS: [&str; 7] = [".cc", ".cpp", ".cxx", ".c++", ".cp", ".C", ".CPP"];
/// A listed file in one of these does not make the folder the service's own.
const SHARED_FOLDERS: &str = "/ /dev /etc /etc/ssl /home /opt /proc /run /srv /sys /tmp /usr /usr/lib \
    /usr/local /usr/local/etc /usr/local/share /usr/share /var /var/lib /var/log /var/run /var/tmp";

/// The processor time that one step of `budget` stands for.
const STEP_NS: u64 = 20;
/// A replay's own page faults could use up a smaller budget.
const STEPS_MIN: u64 = 1_000_000;
const DEFAULT_BUDGET: Budget = Budget { steps: 5_000_000, steps_per_byte: 256 };

/// Writes the program to `output`, and returns the files that the compiler read, and their rivals.
pub fn compile(folder: &Path, config: &Config, output: &Path) -> Result<BTreeSet<PathBuf>, Error> {
    let Config { sources, include, defines, compile_commands, .. } = config;
    let flags = flags::for_sources(folder, sources, compile_commands.as_deref(), include, defines)?;
    let mut searched = BTreeSet::from(["".into(), "/usr/local/include".into()]);
    searched.extend(flags.iter().flat_map(flags::Flags::folders).map(PathBuf::from));
    let compile = |(source, flags): (&String, flags::Flags)| {
        let is_cpp = flags.is_cpp || CPP_ENDINGS.iter().any(|ending| source.ends_with(ending));
        let language = if is_cpp { Language::Cxx } else { Language::C };
        let words = flags.words.iter().map(String::as_str).chain(FLAGS.split_whitespace());
        let unit = cordon_compiler::Unit::compile(language, folder, &Vec::from_iter(words), source);
        unit.map_err(Error::Compile)
    };
    let units = sources.par_iter().zip(flags).map(compile).collect::<Result<Vec<_>, _>>()?;
    cordon_compiler::link_harness(&units, output).map_err(Error::Compile)?;
    let mut inputs = BTreeSet::from_iter(units.into_iter().flat_map(|unit| unit.inputs));
    let is_system = |it: &&PathBuf| it.starts_with("/usr/include") || it.starts_with("/usr/lib");
    searched.extend(
        inputs.iter().filter(|it| !is_system(it)).filter_map(|it| Some(it.parent()?.into())),
    );
    inputs.extend(rivals(folder, &searched, &inputs));
    Ok(inputs)
}

/// The absent paths at which a new header, or a new folder of headers, could hide one of `inputs`.
fn rivals(folder: &Path, searched: &BTreeSet<PathBuf>, inputs: &BTreeSet<PathBuf>) -> Vec<PathBuf> {
    let mut names = BTreeSet::new();
    for input in inputs {
        let is_searched = |it: &&Path| searched.contains(*it) || it.ends_with("include");
        names.extend(
            input.ancestors().filter(is_searched).filter_map(|it| input.strip_prefix(it).ok()),
        );
    }
    let first_absent = |path: PathBuf| {
        path.ancestors().take_while(|it| !folder.join(it).exists()).last().map(PathBuf::from)
    };
    let paths = searched.iter().flat_map(|place| names.iter().map(|name| place.join(name)));
    paths.filter_map(first_absent).collect()
}

pub fn settings(config: &Config) -> Result<Harness, Error> {
    let budget = config.budget.unwrap_or(DEFAULT_BUDGET);
    let time = |steps: u64| Duration::from_nanos(steps.saturating_mul(STEP_NS));
    let mut own_folders = BTreeSet::new();
    for path in config.files.keys() {
        own_folders.insert(absolute(Path::new("/"), &Path::new(path).join(".."))?);
    }
    own_folders.retain(|folder| SHARED_FOLDERS.split_whitespace().all(|shared| shared != folder));
    Ok(Harness {
        own_folders: Vec::from_iter(own_folders),
        block_unchecked: config.block_unchecked,
        short_read_bytes: config.short_read_bytes,
        budget: time(budget.steps.max(STEPS_MIN)),
        budget_per_byte: time(budget.steps_per_byte),
    })
}
