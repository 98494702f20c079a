//! Posts lines of text to a webhook, in the `{"text": ...}` form that Slack and similar services
//! accept. With `--json`, a post also has the same events as `"events": [...]`.
//!
//! `curl` makes the request. It uses the machine's own certificates and proxy settings, and keeps a
//! TLS library out of the program that runs on every host.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::limits;
use crate::monitoring::events::Line;

/// An event as text, and as JSON if that is wanted.
type Queued = (String, Option<Value>);

pub(crate) struct Webhook {
    queue: SyncSender<Queued>,
    waiting: Arc<AtomicUsize>,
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
        let (queue, lines) = sync_channel(limits::WEBHOOK_QUEUE_MAX);
        let waiting = Arc::<AtomicUsize>::default();
        let webhook = Self { queue, waiting: waiting.clone(), with_json, omitted: 0 };
        std::thread::Builder::new().spawn(move || deliver(&url, &lines, &waiting))?;
        Ok(webhook)
    }

    pub fn post(&mut self, lines: &[Line]) {
        for line in lines {
            match line {
                Line::Attack(_) if self.is_busy() => self.omitted = self.omitted.saturating_add(1),
                Line::AttacksOmitted { count, .. } => {
                    self.omitted = self.omitted.saturating_add(*count)
                }
                _ => self.enqueue(line),
            }
        }
        if !self.is_busy()
            && let Some(summary) = Line::omitted(std::mem::take(&mut self.omitted))
        {
            self.enqueue(&summary);
        }
    }

    fn is_busy(&self) -> bool {
        self.waiting.load(SeqCst) >= limits::WEBHOOK_ATTACKS_WAITING_MAX
    }

    fn enqueue(&self, line: &Line) {
        let queued = (line.to_string().trim_end().into(), self.with_json.then(|| json!(line)));
        self.waiting.fetch_add(1, SeqCst);
        if self.queue.try_send(queued).is_err() {
            self.waiting.fetch_sub(1, SeqCst);
            eprintln!("warning: too many events wait for the webhook, so one will not be posted");
        }
    }
}

/// Posts lines in order. A post is retried until the webhook accepts it or refuses it for good.
fn deliver(url: &str, lines: &Receiver<Queued>, waiting: &AtomicUsize) {
    while let Ok(first) = lines.recv() {
        let (batch, events): (Vec<_>, Vec<_>) = [first]
            .into_iter()
            .chain(lines.try_iter())
            .take(limits::WEBHOOK_LINES_PER_POST)
            .collect();
        waiting.fetch_sub(batch.len(), SeqCst);
        let mut body = slack_message(&batch.join("\n"));
        if let Some(events) = events.into_iter().collect() {
            body["events"] = Value::Array(events);
        }
        let (body, mut gap) = (body.to_string(), limits::WEBHOOK_GAP);
        loop {
            match request(url, &body) {
                Some(200..300) => break,
                Some(status @ 300..500) if status != 408 && status != 429 => {
                    eprintln!("warning: the webhook refused {} events with {status}", batch.len());
                    break;
                }
                failure => {
                    let what = failure.map_or("no answer".into(), |status| status.to_string());
                    eprintln!(
                        "warning: the webhook gave {what}; trying again in {} s",
                        gap.as_secs()
                    );
                    std::thread::sleep(gap);
                    gap = (gap * 2).min(limits::WEBHOOK_GAP_MAX);
                }
            }
        }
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
    let mut curl = Command::new("curl");
    curl.args(["--disable", "--config", "-", "--silent", "--globoff"]);
    curl.args(["--max-time", limits::WEBHOOK_TIMEOUT_SECONDS]);
    curl.args(["--header", "Content-Type: application/json"]);
    curl.args(["--output", "/dev/null", "--write-out", "%{http_code}"]);
    let mut curl = curl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
    let [url, body] = [url, body].map(|text| text.replace('\\', "\\\\").replace('"', "\\\""));
    // If this fails, so has curl, which then reports no status.
    writeln!(curl.stdin.take()?, "url = \"{url}\"\ndata-raw = \"{body}\"").ok();
    let status = String::from_utf8(curl.wait_with_output().ok()?.stdout).ok()?;
    status.parse().ok().filter(|&status| status != 0)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_cannot_notify_a_channel() {
        assert_eq!(
            super::slack_message("<!here> & \"x\"").to_string(),
            r#"{"text":"&lt;!here&gt; &amp; \"x\""}"#
        );
    }
}
