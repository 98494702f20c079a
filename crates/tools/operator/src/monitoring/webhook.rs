//! Posts lines of text to a webhook, in the `{"text": ...}` form that Slack and similar services
//! accept. With `--json`, a post also has the same events as `"events": [...]`.
//!
//! `curl` makes the request. It uses the machine's own certificates and proxy settings, and keeps a
//! TLS library out of the program that runs on every host.

use std::collections::VecDeque;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::limits;
use crate::monitoring::events::Line;

/// An event as text, and as JSON if that is wanted.
type Queued = (String, Option<Value>);

const NO_PANIC: &str = "nothing panics with the lock";

/// What the log proves goes ahead of what hosts claim, so that no flood of claims can delay it.
#[derive(Default)]
struct Queues {
    proved: VecDeque<Queued>,
    claimed: VecDeque<Queued>,
    /// How many events the post that is under way has.
    posting: usize,
    /// Whether the program is about to end, and so has no time for a long pause between tries.
    is_ending: bool,
}

impl Queues {
    fn take_batch(&mut self) -> Vec<Queued> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < limits::WEBHOOK_LINES_PER_POST
            && bytes < limits::WEBHOOK_POST_BYTES
            && let Some(next) = self.proved.pop_front().or_else(|| self.claimed.pop_front())
        {
            bytes += next.1.as_ref().map_or(0, |it| it.to_string().len());
            batch.push(next);
        }
        self.posting = batch.len();
        batch
    }

    fn unposted(&self) -> usize {
        self.proved.len() + self.claimed.len() + self.posting
    }
}

#[derive(Default)]
pub(crate) struct Webhook {
    queues: Arc<(Mutex<Queues>, Condvar)>,
    with_json: bool,
    /// The records of attacks that were left out, and that no post has counted yet.
    omitted: u64,
}

impl Webhook {
    /// Starts the thread that posts. The URL is a secret, so it appears in no message and on no
    /// command line.
    pub fn start(url: String, with_json: bool) -> Result<Self> {
        let is_web = url.starts_with("https://") || url.starts_with("http://");
        ensure!(
            is_web && !url.contains(|c: char| c.is_whitespace() || c.is_control()),
            "the webhook must be a URL that begins with https://"
        );
        Command::new("curl")
            .arg("--version")
            .output()
            .context("a webhook needs curl; install it")?;
        let webhook = Self { with_json, ..Self::default() };
        let queues = webhook.queues.clone();
        std::thread::Builder::new().spawn(move || deliver(&url, &queues))?;
        finish_on_sigterm(webhook.queues.clone())?;
        Ok(webhook)
    }

    pub fn post(&mut self, lines: &[Line]) {
        let Queues { proved, claimed, .. } = &mut *self.queues.0.lock().expect(NO_PANIC);
        let queued =
            |line: &Line| (line.to_string().trim_end().into(), self.with_json.then(|| json!(line)));
        for line in lines {
            let queue = if line.is_unproved() { &mut *claimed } else { &mut *proved };
            match line {
                Line::AttacksOmitted { count, .. } => {
                    self.omitted = self.omitted.saturating_add(*count)
                }
                _ if queue.len() < limits::WEBHOOK_QUEUE_MAX => queue.push_back(queued(line)),
                Line::Attack(_) => self.omitted = self.omitted.saturating_add(1),
                _ => warn("too many events wait for the webhook, so one will not be posted"),
            }
        }
        if claimed.len() < limits::WEBHOOK_QUEUE_MAX {
            claimed.extend(Line::omitted(std::mem::take(&mut self.omitted)).map(|it| queued(&it)));
        }
        self.queues.1.notify_all();
    }

    /// Posts the events that wait, since no later run can ask the hosts for them.
    pub fn finish(self) {
        drop(finish(&self.queues));
    }
}

/// Waits a while for the queues to empty, and warns of what is left.
fn finish((queues, changed): &(Mutex<Queues>, Condvar)) -> MutexGuard<'_, Queues> {
    let (mut queues, patience) = (queues.lock().expect(NO_PANIC), limits::WEBHOOK_FINISH_WITHIN);
    queues.is_ending = true;
    changed.notify_all();
    let waited = changed.wait_timeout_while(queues, patience, |it| it.unposted() > 0);
    let queues = waited.expect(NO_PANIC).0;
    if queues.unposted() > 0 {
        warn(&format!("{} events were not posted", queues.unposted()));
    }
    queues
}

fn finish_on_sigterm(queues: Arc<(Mutex<Queues>, Condvar)>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut sigterm = runtime.block_on(async { signal(SignalKind::terminate()) })?;
    std::thread::Builder::new().spawn(move || {
        runtime.block_on(sigterm.recv());
        let left = finish(&queues);
        std::process::exit((left.unposted() > 0).into())
    })?;
    Ok(())
}

/// Posting goes on even if standard error is on a full disk.
fn warn(text: &str) {
    writeln!(std::io::stderr(), "warning: {text}").ok();
}

/// Posts each queue's lines in order. A post is retried until the webhook accepts it or refuses its content.
fn deliver(url: &str, (queues, changed): &(Mutex<Queues>, Condvar)) {
    loop {
        let is_empty = |it: &mut Queues| it.proved.is_empty() && it.claimed.is_empty();
        let next = changed
            .wait_while(queues.lock().expect(NO_PANIC), is_empty)
            .expect(NO_PANIC)
            .take_batch();
        let (batch, events): (Vec<_>, Vec<_>) = next.into_iter().unzip();
        let mut body = slack_message(&batch.join("\n"));
        if let Some(events) = events.into_iter().collect() {
            body["events"] = Value::Array(events);
        }
        let (body, mut gap) = (body.to_string(), limits::WEBHOOK_GAP);
        loop {
            match request(url, &body) {
                Some(200..300) => break,
                Some(status @ (400 | 413 | 422)) => {
                    warn(&format!("the webhook refused {} events with {status}", batch.len()));
                    break;
                }
                failure => {
                    let what = failure.map_or("no answer".into(), |status| status.to_string());
                    warn(&format!("the webhook gave {what}; trying again in {} s", gap.as_secs()));
                    std::thread::sleep(limits::WEBHOOK_GAP);
                    let (queues, rest) =
                        (queues.lock().expect(NO_PANIC), gap - limits::WEBHOOK_GAP);
                    let waited = changed.wait_timeout_while(queues, rest, |it| !it.is_ending);
                    gap = match waited.expect(NO_PANIC).0.is_ending {
                        true => limits::WEBHOOK_GAP,
                        false => (gap * 2).min(limits::WEBHOOK_GAP_MAX),
                    };
                }
            }
        }
        queues.lock().expect(NO_PANIC).posting = 0;
        changed.notify_all();
        std::thread::sleep(limits::WEBHOOK_GAP);
    }
}

/// Escapes Slack's markup, in which a name such as `<!channel>` would notify people.
fn slack_message(text: &str) -> Value {
    let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    json!({ "text": text })
}

/// Posts `body`, and returns the HTTP status if there was a response.
fn request(url: &str, body: &str) -> Option<u16> {
    // curl limits a line of its configuration, so the body is its input. It is silent, so the URL can take the
    // place of its standard error.
    let (settings, mut writer) = std::io::pipe().ok()?;
    let mut curl = Command::new("curl");
    curl.args([
        "--disable",
        "--config",
        "/dev/fd/2",
        "--silent",
        "--globoff",
        "--data-binary",
        "@-",
    ]);
    curl.args(["--max-time", limits::WEBHOOK_TIMEOUT_SECONDS]);
    curl.args(["--header", "Content-Type: application/json", "--header", "Expect:"]);
    curl.args(["--output", "/dev/null", "--write-out", "%{http_code}"]);
    let mut curl =
        { curl }.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(settings).spawn().ok()?;
    // If either fails, so has curl, which then reports no status.
    writeln!(writer, "url = \"{}\"", url.replace('\\', "\\\\").replace('"', "\\\"")).ok();
    drop(writer);
    curl.stdin.take()?.write_all(body.as_bytes()).ok();
    let status = String::from_utf8(curl.wait_with_output().ok()?.stdout).ok()?;
    status.parse().ok().filter(|&status| status != 0)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    use super::*;
    use crate::monitoring::attacks::Attack;

    #[test]
    fn a_post_may_be_longer_than_any_curl_takes_in_its_configuration() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let receiver = std::thread::spawn(move || {
            let (mut stream, mut post) = (listener.accept().unwrap().0, Vec::new());
            BufReader::new(&stream).read_until(b'!', &mut post).unwrap();
            stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").map(|()| post).unwrap()
        });
        let body = "x".repeat(11 << 20) + "!";
        assert_eq!(request(&url, &body), Some(204));
        assert!(receiver.join().unwrap().ends_with(body.as_bytes()));
    }

    #[test]
    fn ten_thousand_attacks_wait_for_a_webhook_that_is_down() {
        let mut webhook = Webhook::default();
        webhook.post(&Vec::from_iter((0..10_001).map(|_| Line::Attack(Attack::default()))));
        assert_eq!(webhook.omitted, 1);
    }

    #[test]
    fn a_name_cannot_notify_a_channel() {
        assert_eq!(
            super::slack_message("<!here> & \"x\"").to_string(),
            r#"{"text":"&lt;!here&gt; &amp; \"x\""}"#
        );
    }
}
