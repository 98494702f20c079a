//! `cordon wrap`: runs a build in which the system's compilers, under all their names, are `cordon cc` and `cordon c++`.
//!
//! Many builds ignore `CC`, as most of Debian's rules do, and would silently make a server with no checks.

use std::ffi::OsString;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};

/// The file that a compiler's stand-in leaves beside itself.
const USED: &str = "used";

#[derive(clap::Args)]
pub struct Wrap {
    /// The build's command, such as `dpkg-buildpackage -b` or `make`
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    command: Vec<OsString>,
}

impl Wrap {
    pub fn run(self) -> Result<()> {
        let folder = stand_ins().context("cannot write the compilers' stand-ins")?;
        let path = env::var_os("PATH").unwrap_or_default();
        let path =
            env::join_paths([folder.path().into()].into_iter().chain(env::split_paths(&path)))?;
        // Debian's flags for link-time optimisation are gcc's.
        let options = env::var("DEB_BUILD_OPTIONS").unwrap_or_default() + " optimize=-lto";
        let (program, arguments) = self.command.split_first().expect("the command is required");
        let mut command = Command::new(program);
        command.args(arguments).env("PATH", path).env("DEB_BUILD_OPTIONS", options.trim());
        let status =
            command.status().with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(status.success(), "{} failed, with {status}", program.display());
        ensure!(
            folder.path().join(USED).exists(),
            "the build called neither cc nor gcc, so nothing that it made has checks; clean it first, \
             or if it names its compiler in another way, have it use `cordon cc`"
        );
        Ok(())
    }
}

fn stand_ins() -> Result<tempfile::TempDir> {
    let folder = tempfile::Builder::new().prefix("cordon-wrap-").tempdir()?;
    let quote = |it: &Path| shlex::try_quote(&it.to_string_lossy()).map(String::from);
    let (cordon, used) = (quote(&env::current_exe()?)?, quote(&folder.path().join(USED))?);
    for (subcommand, names) in [("cc", ["cc", "gcc"]), ("c++", ["c++", "g++"])] {
        // Clang warns of other things than gcc. But `configure` makes warnings errors to learn what the compiler has.
        let lenient = r#"case "$*" in *conftest*) ;; *-Werror*) set -- "$@" -Wno-error ;; esac"#;
        let script = format!(": >{used}\n{lenient}\nexec {cordon} {subcommand} \"$@\"");
        for name in names {
            for prefix in ["", "x86_64-linux-gnu-"] {
                write_script(&folder.path().join(format!("{prefix}{name}")), &script)?;
            }
        }
    }
    // It only shrinks debug data, and fails on the kind that clang writes.
    write_script(&folder.path().join("dwz"), "")?;
    Ok(folder)
}

fn write_script(path: &Path, body: &str) -> io::Result<()> {
    let mut file = fs::File::options().write(true).create_new(true).mode(0o755).open(path)?;
    io::Write::write_all(&mut file, format!("#!/bin/sh\n{body}\n").as_bytes())
}
