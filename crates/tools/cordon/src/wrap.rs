//! `cordon wrap`: runs a build in which the system's compilers, under all their names, are `cordon cc` and `cordon c++`.
//!
//! Many builds ignore `CC`, as most of Debian's rules do, and would silently make a server with no checks.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

/// This variable names an empty file, to which a compiler's stand-in writes.
const USED: &str = "CORDON_WRAP_USED";

#[derive(clap::Args)]
pub struct Wrap {
    /// The build's command, such as `dpkg-buildpackage -b` or `make`
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    command: Vec<OsString>,
}

impl Wrap {
    pub fn run(self) -> Result<()> {
        let path = env::var_os("PATH").unwrap_or_default();
        let folder = stand_ins(&path).context("cannot write the compilers' stand-ins")?;
        let path = env::join_paths([folder].into_iter().chain(env::split_paths(&path)))?;
        let used = tempfile::NamedTempFile::new().context("cannot make a temporary file")?;
        // Debian's flags for link-time optimisation are gcc's.
        let options = env::var("DEB_BUILD_OPTIONS").unwrap_or_default() + " optimize=-lto";
        let (program, arguments) = self.command.split_first().expect("the command is required");
        let mut command = Command::new(program);
        command.args(arguments).env("PATH", path).env("DEB_BUILD_OPTIONS", options.trim());
        command.env(USED, used.path());
        command.envs(debian_package().map(|it| (cordon_compiler::PACKAGE, it)));
        let status =
            command.status().with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(status.success(), "{} failed, with {status}", program.display());
        ensure!(
            used.as_file().metadata()?.len() > 0,
            "the build called neither cc nor gcc, so nothing that it made has checks; clean it first, \
             or if it names its compiler in another way, have it use `cordon cc`"
        );
        Ok(())
    }
}

/// Describes the package whose source is in the current folder. Its changelog begins `NAME (VERSION)`.
fn debian_package() -> Option<String> {
    let changelog = fs::read("debian/changelog").ok()?;
    let changelog = String::from_utf8_lossy(&changelog);
    let (name, rest) = changelog.lines().next()?.split_once(" (")?;
    let version = rest.split_once(')')?.0;
    Some(serde_json::json!({ "type": "deb", "name": name, "version": version }).to_string())
}

/// They stay in the user's cache, because CMake and Meson save a compiler's whole path for later commands.
fn stand_ins(path: &OsStr) -> Result<PathBuf> {
    let cordon = shlex::try_quote(&env::current_exe()?.to_string_lossy())?.into_owned();
    let files = env::split_paths(path).filter_map(|it| fs::read_dir(it).ok()).flatten().flatten();
    let names = files.filter_map(|it| it.file_name().into_string().ok());
    let is_version = |it: &&str| it.parse::<u8>().is_ok();
    let versions =
        names.filter_map(|it| Some(format!("-{}", it.strip_prefix("gcc-").filter(is_version)?)));
    let versions = Vec::from_iter(versions.chain([String::new()]));
    // It only shrinks debug data, and fails on the kind that clang writes.
    let mut scripts = BTreeMap::from([("dwz".into(), String::new())]);
    for (subcommand, gnu) in [("cc", "gcc"), ("c++", "g++")] {
        // Clang warns of other things than gcc. But `configure` makes warnings errors to learn what the compiler has.
        let lenient = r#"case "$*" in *conftest*) ;; *-Werror*) set -- "$@" -Wno-error ;; esac"#;
        let mark = format!(r#"[ ! -w "${USED}" ] || echo >"${USED}""#);
        let script = format!("{mark}\n{lenient}\nexec {cordon} {subcommand} \"$@\"");
        for name in versions.iter().map(|it| format!("{gnu}{it}")).chain([subcommand.into()]) {
            scripts.insert(format!("x86_64-linux-gnu-{name}"), script.clone());
            scripts.insert(name, script.clone());
        }
    }
    Ok(cordon_compiler::script_folder(&scripts)?)
}
