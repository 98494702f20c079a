//! Takes an agent's place, and saves each fault that a detector reports, with its recording, for the example `search`.
//!
//!     cargo run -p cordon-replay --example keep_report -- SERVICE_DIR API FILE
//!
//! Only the first report of each server is kept, and only while there is no such file.

use std::error::Error;
use std::fs;
use std::io::{self, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use cordon_native::Table;
use cordon_native::link::{self, Hello, ToAgent, ToSidecar};
use cordon_replay::{Bundle, build};

fn serve(mut sidecar: &UnixStream, table: Table, file: &Path) -> io::Result<()> {
    link::read::<Hello>(sidecar)?;
    sidecar.write_all(&link::frame(&ToSidecar::Table { table, chosen: true }))?;
    let mut saved = Vec::new();
    loop {
        match link::read(sidecar)? {
            ToAgent::Report(fault) => {
                saved = fault.encode().into();
                sidecar.write_all(&link::frame(&ToSidecar::WantTranscript))?;
            }
            ToAgent::Transcript(recording) if !file.exists() => {
                let partial = file.with_added_extension("partial");
                fs::write(&partial, [&saved, &recording[..]].concat())?;
                fs::rename(partial, file)?;
            }
            _ => {}
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [service, api, file] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("usage: keep_report SERVICE_DIR API FILE".into());
    };
    let bundle = Bundle::open(build(service.as_ref())?.bundle.into())?;
    let tolerated = Some(bundle.tolerated().iter().copied().collect());
    let table = Table { tolerated, ..Table::default() };
    for sidecar in UnixListener::bind(link::socket_path(api.as_ref()))?.incoming() {
        let (sidecar, table, file) = (sidecar?, table.clone(), file.clone());
        std::thread::spawn(move || serve(&sidecar, table, file.as_ref()));
    }
    Ok(())
}
