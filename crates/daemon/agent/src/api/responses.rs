//! Turns verdicts, the outcomes of detections and errors into HTTP responses.

use bytes::Bytes;
use cordon_host::Reply;
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::{ALLOW, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use serde_json::json;

use crate::guard::detection::DetectionOutcome;
use crate::guard::verdict::{Basis, Verdict};

pub(super) type Response = hyper::Response<Full<Bytes>>;

pub(super) fn checked(service: &str, verdict: Verdict, held: bool) -> Response {
    let mut body = match verdict {
        Verdict::Allow => json!({"verdict": "allow"}),
        Verdict::Block(Basis::Ordered(entry)) => json!({"verdict": "block", "entry": entry}),
        Verdict::Block(Basis::Confirmed(_)) => json!({"verdict": "block"}),
        Verdict::Observed(Basis::Ordered(entry)) => {
            json!({"verdict": "allow", "would_block": entry})
        }
        Verdict::Observed(Basis::Confirmed(_)) => {
            json!({"verdict": "allow", "would_block": "confirmed"})
        }
        Verdict::Unchecked { block, reason } => {
            let verdict = if block { "block" } else { "unchecked" };
            json!({"verdict": verdict, "unchecked": true, "reason": reason})
        }
        Verdict::CatchingUp => return catching_up(),
        Verdict::UnknownService => return unknown_service(service),
    };
    if held {
        body["held"] = true.into();
    }
    reply(StatusCode::OK, &body)
}

pub(super) fn detected(service: &str, detection: DetectionOutcome) -> Response {
    let name = detection.name();
    match detection {
        DetectionOutcome::HostReply(Reply::Reported) => {
            reply(StatusCode::ACCEPTED, &json!({"status": name}))
        }
        DetectionOutcome::HostReply(Reply::Covered(None)) => {
            reply(StatusCode::OK, &json!({"status": name}))
        }
        DetectionOutcome::HostReply(Reply::Covered(Some(entry))) => {
            reply(StatusCode::OK, &json!({"status": name, "entry": entry}))
        }
        DetectionOutcome::HostReply(Reply::Busy) => {
            retry_later(StatusCode::TOO_MANY_REQUESTS, &json!({"status": name}))
        }
        DetectionOutcome::HostReply(Reply::Kept) => {
            retry_later(StatusCode::TOO_MANY_REQUESTS, &json!({"status": name, "kept": true}))
        }
        DetectionOutcome::HostReply(Reply::Revoked) => {
            let advice = "an operator revoked this signature; `cordon allow INDEX` lets it be \
                          confirmed again";
            refuse(StatusCode::UNPROCESSABLE_ENTITY, name, advice)
        }
        DetectionOutcome::Unchecked => {
            let advice = "the input's replay could not be finished, so it may be an exploit; \
                          `cordon service replay` says why";
            refuse(StatusCode::UNPROCESSABLE_ENTITY, name, advice)
        }
        DetectionOutcome::NotAnExploit => {
            let advice = "the input trips no fault, or only tolerated ones and short reads; \
                          `cordon service replay` shows what it does";
            refuse(StatusCode::UNPROCESSABLE_ENTITY, name, advice)
        }
        DetectionOutcome::TooLarge { bytes_max } => {
            let advice = format!(
                "send at most {bytes_max} bytes: the service's max_request_bytes, up to 4 MiB"
            );
            refuse(StatusCode::PAYLOAD_TOO_LARGE, name, &advice)
        }
        DetectionOutcome::UnknownService => unknown_service(service),
    }
}

pub(super) fn reply(status: StatusCode, body: &impl serde::Serialize) -> Response {
    let mut response =
        Response::new(serde_json::to_vec(body).expect("views are plain data").into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

pub(super) fn metrics(text: Bytes) -> Response {
    let mut response = Response::new(text.into());
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; version=0.0.4"));
    response
}

/// An error response. `name` is for programs, and `advice` tells a person what to do.
pub(super) fn refuse(status: StatusCode, name: &str, advice: &str) -> Response {
    reply(status, &json!({"status": name, "error": advice}))
}

fn retry_later(status: StatusCode, body: &impl serde::Serialize) -> Response {
    let mut response = reply(status, body);
    response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    response
}

pub(super) fn cut_short() -> Response {
    refuse(StatusCode::BAD_REQUEST, "bad_request", "the body was cut short; send it again")
}

pub(super) fn catching_up() -> Response {
    retry_later(StatusCode::SERVICE_UNAVAILABLE, &json!({"status": "catching_up"}))
}

fn unknown_service(service: &str) -> Response {
    refuse(StatusCode::NOT_FOUND, "unknown_service", &not_enrolled(service))
}

pub(super) fn not_enrolled(service: &str) -> String {
    format!("no service named `{service}` is enrolled; /v1/status lists those that are")
}

pub(super) fn wrong_method(allowed: &'static str) -> Response {
    let mut response =
        refuse(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", &format!("use {allowed}"));
    response.headers_mut().insert(ALLOW, HeaderValue::from_static(allowed));
    response
}
