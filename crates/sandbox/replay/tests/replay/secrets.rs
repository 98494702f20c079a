//! Every host can read a build, so it must hold no secret that its owner has not listed.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use crate::building::assert_refused;
use crate::common::*;

fn elsewhere() -> Service {
    Service(tempfile::tempdir().unwrap())
}

fn output_of(script: &str, folder: &Service) -> Vec<u8> {
    let ran = Command::new("sh").args(["-ec", script]).current_dir(folder.path()).output().unwrap();
    assert!(ran.status.success(), "{script}");
    ran.stdout
}

#[test]
fn a_private_key_is_refused_in_each_usual_form_and_in_a_library() {
    let outside = elsewhere();
    let make = "openssl req -x509 -newkey ec -pkeyopt group:P-256 -nodes -subj /CN=a -keyout key -out cert";
    output_of(make, &outside);
    for form in [
        r#"sed 's/.*/  "&\\n"/' key"#,
        r"sed '/-----/!s/.\{16\}/&\n/g' key",
        "head -1 key; yes 'Comment: made up' | head -30; tail -n +2 key",
        "printf 'tls.key: '; base64 -w0 key",
        r"sed 's/+/%2B/g; s,/,%2F,g; s/=/%3D/g; s/ /%20/g; s/$/%0A/' key | tr -d '\n'",
        r"sed 's/+/%2B/g; s,/,%2F,g; s/=/%3D/g; s/ /+/g; s/$/%0A/' key | tr -d '\n'",
        "(printf a; cat cert key) | base64",
        "openssl pkey -in key -outform der | base64",
        "openssl pkey -in key -outform der; openssl x509 -in cert -outform der",
        "openssl x509 -in cert -outform der; openssl pkey -in key -outform der",
        "openssl pkey -in key -traditional -aes128 -passout pass:word",
        "openssl pkcs8 -topk8 -in key -outform der -passout pass:word",
    ] {
        let service = Service::new("epoll", "").with("tls", output_of(form, &outside));
        assert_refused(&service, "tls: it holds a private key");
    }
    let public = output_of("openssl x509 -in cert -outform der; cat cert; base64 cert", &outside);
    Service::new("epoll", "").with("tls", public).build().unwrap();

    let prose = "-----BEGIN PRIVATE KEY-----\nroot = /var/lib/harborline/storage/objects\n";
    Service::new("epoll", "").with("notes", prose).build().unwrap();

    let key = fs::read_to_string(outside.path().join("key")).unwrap();
    let library = outside.path().join("libkey.so").display().to_string();
    let service = Service::new("", "")
        .with("key.c", format!("const char *key(void) {{ return {key:?}; }}"))
        .with("main.c", "const char *key(void); int main(void) { return !key(); }");
    fs::remove_file(service.path().join("server")).unwrap();
    compile(service.path(), &["-shared", "-fPIC", "key.c", "-o", &library]);
    compile(service.path(), &["main.c", &library, "-o", "server"]);
    assert_refused(&service, "libkey.so: it holds a private key");
}

#[test]
fn a_fleets_keys_are_refused_and_its_other_files_are_left_out() {
    let digits = "5e".repeat(32) + "\n";
    for (name, text) in [
        ("recovery/recovery.key", digits.clone()),
        ("operator.key.bak", digits.clone()),
        ("host.key~", digits.clone()),
        ("a", format!("cordon1.{digits}")),
    ] {
        let service = Service::new("epoll", "").with(name, text);
        assert_refused(&service, &format!("{name}: it looks like a fleet's private key"));
    }
    Service::new("epoll", "").with("release.key.pub", digits).build().unwrap();
    let service = Service::new("epoll", "");
    let plain = service.build().unwrap().bundle;
    let service = service.with("add.command", "cordon command 4\n").with("a", "cordon export 2\n");
    assert!(service.build().unwrap().bundle == plain);
}

#[test]
fn an_outside_or_hidden_file_is_packed_only_if_it_is_listed() {
    let outside = elsewhere().with("password", "secret");
    let password = outside.path().join("password").display().to_string();
    for path in [&password, ".env"] {
        let service =
            |files: &str| Service::new(&format!("epoll', '--from={path}"), files).with(".env", "");
        assert_refused(&service(""), "`command` names it");
        let listed = service(&format!("files = {{ '{path}' = 'page' }}"));
        assert!(listed.run().trips(&format!("exists {path}")));
    }

    let hidden = Service::new("epoll", "").with(".env", "");
    symlink(".env", hidden.path().join("settings")).unwrap();
    assert_refused(&hidden, "settings: it is a link");

    let linked = |files| {
        let service = Service::new("epoll", files).with("samples/row", "");
        symlink(outside.path(), service.path().join("data")).unwrap();
        service
    };
    assert_refused(&linked(""), "data: it is a link");
    assert!(linked("files = { data = 'data' }").run().trips("exists data/password"));
    let server = linked("files = { data = 'samples' }").run();
    assert!(server.trips("exists data/row") && !server.trips("exists data/password"));
}

#[test]
fn a_path_with_capitals_after_a_keys_header_is_no_key() {
    let builds = |path| {
        let prose = format!("-----BEGIN PRIVATE KEY-----\nroot = {path}\n");
        Service::new("epoll", "").with("notes", prose).build().is_ok()
    };
    assert!(builds("/var/lib/harborline/storage/objects"));
    assert!(builds("/var/lib/Harborline/storage/objects"));
}

mod known_bugs {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    #[should_panic(expected = "verdict-96: the folder is refused")]
    fn a_private_checksum_is_no_key() {
        let service = Service::new("epoll", "").with("checksum", "5e".repeat(32));
        assert!(service.build().is_ok());
        fs::set_permissions(service.path().join("checksum"), fs::Permissions::from_mode(0o640))
            .unwrap();
        assert!(service.build().is_ok(), "verdict-96: the folder is refused");
    }
}
