//! A device that is driven through the command line.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::PATIENCE;

pub struct Home {
    pub path: PathBuf,
    pub user: String,
    pub recovery_key: String,
}

#[derive(Debug)]
pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn tessellate() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tessellate"));
    command.stdin(Stdio::null());
    command
}

impl Home {
    /// A folder with no device yet.
    pub fn empty(path: PathBuf) -> Home {
        Home { path, user: String::new(), recovery_key: String::new() }
    }

    #[track_caller]
    pub fn init(path: PathBuf, federation: &str) -> Home {
        let home = Home::empty(path);
        let outcome = home.run(&["init", "--federation", federation]);
        let recovery_key = outcome.stderr.lines().last().unwrap_or_default().to_owned();
        Home { user: outcome.expect(0), recovery_key, ..home }
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = tessellate();
        command.arg("--home").arg(&self.path).args(arguments);
        if !arguments.contains(&"--timeout") {
            command.args(["--timeout", &PATIENCE.as_secs().to_string()]);
        }
        command
    }

    pub fn run(&self, arguments: &[&str]) -> Outcome {
        Outcome::of(&mut self.command(arguments))
    }

    /// The output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, arguments: &[&str]) -> String {
        self.run(arguments).expect(0)
    }

    /// Runs a command that must fail with this in its message.
    #[track_caller]
    pub fn refused(&self, arguments: &[&str], cause: &str) {
        self.run(arguments).expect_failure(cause);
    }

    /// The output of a command that cannot be confirmed.
    #[track_caller]
    pub fn unconfirmed(&self, arguments: &[&str]) -> String {
        self.run(&[arguments, &["--timeout", "2"]].concat()).expect(3)
    }

    #[track_caller]
    pub fn json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.ok(&[arguments, &["--json"]].concat())).unwrap()
    }

    #[track_caller]
    pub fn board(&self, group: &str) -> Value {
        self.json(&["board", "show", group])
    }

    #[track_caller]
    pub fn status(&self, group: &str) -> Value {
        self.json(&["group", "status", group])
    }

    #[track_caller]
    pub fn set(&self, group: &str, key: &str, value: &str) {
        assert_eq!(self.ok(&["board", "set", group, key, value]), "");
    }

    /// A new group, with these users as editors.
    #[track_caller]
    pub fn group_with(&self, others: &[&Home]) -> String {
        let group = self.ok(&["group", "create"]);
        others.iter().for_each(|other| _ = self.ok(&["group", "add", &group, &other.user]));
        group
    }

    #[track_caller]
    pub fn assert_members(&self, group: &str, expected: &[&Home]) {
        let mut members: Vec<String> = serde_json::from_value(self.status(group)["members"].take()).unwrap();
        let mut expected: Vec<_> = expected.iter().map(|home| home.user.clone()).collect();
        members.sort();
        expected.sort();
        assert_eq!(members, expected);
    }
}

impl Outcome {
    pub fn of(command: &mut Command) -> Outcome {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).trim_end().to_owned();
        Outcome { code: output.status.code(), stdout: text(&output.stdout), stderr: text(&output.stderr) }
    }

    #[track_caller]
    pub fn expect(self, code: i32) -> String {
        assert_eq!(self.code, Some(code), "stdout: {}\nstderr: {}", self.stdout, self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn expect_failure(self, cause: &str) {
        assert!(self.stderr.contains(cause), "expected {cause:?} in {self:?}");
        assert_eq!(self.expect(1), "");
    }
}
