"""Suspends a command after its Nth network send, runs another command, and resumes the first one. It needs strace."""

import concurrent.futures
import itertools
import os
import signal
import subprocess
import time

from harness.migration import IS_CONTROL

SEND_CALLS = "writev,sendto,sendmsg"


class Trial:
    """Has its own profiles on a shared cluster."""

    def __init__(self, cluster, send_count, prefix):
        self.cluster, self.send_count, self.prefix, self.was_suspended = (
            cluster,
            send_count,
            f"{prefix}-{send_count}",
            False,
        )

    def get_path(self, name):
        return self.cluster.directory / f"{self.prefix}-{name}"

    def get_json(self, profile, *arguments, **options):
        return self.cluster.get_json(f"{self.prefix}-{profile}", *arguments, **options)

    def run_command(self, profile, *arguments, **options):
        return self.cluster.run_command(f"{self.prefix}-{profile}", *arguments, **options)

    def create_user(self, *names):
        """Enrolls a device for each of `names`, and returns the identity."""
        phrase = self.get_json(names[0], "init", "--device-name", names[0])["recovery_phrase"].encode()
        for name in names[1:]:
            self.get_json(name, "init", "--recover", "--device-name", name, stdin=phrase)
        return self.get_json(names[0], "identity")["identity"]

    def run_interrupted(self, profile, arguments, action, max_pause_seconds=6):
        """Returns the results of the command and of `action`. CONTROL=1 runs them one after the other."""
        trace_file = self.get_path("trace")
        trace_file.write_text("")
        command = ["strace", "-f", "-o", trace_file, "-e", f"trace={SEND_CALLS}"]
        command += [] if IS_CONTROL else ["-e", f"inject={SEND_CALLS}:signal=SIGSTOP:when={self.send_count}"]
        command += ["bucketlog", "--network", self.cluster.network, "--profile", self.get_path(profile), "--json"]
        environment = {**self.cluster.environment, "TOKIO_WORKER_THREADS": "1"}
        process = subprocess.Popen(
            [*command, *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=environment,
            cwd=self.cluster.directory,
            start_new_session=True,
        )
        try:
            while process.poll() is None and "stopped by SIGSTOP" not in trace_file.read_text(errors="replace"):
                time.sleep(0.02)
            self.was_suspended = process.poll() is None
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                future = executor.submit(action)
                concurrent.futures.wait([future], max_pause_seconds)
                while process.poll() is None:
                    os.killpg(process.pid, signal.SIGCONT)
                    time.sleep(0.05)
                return subprocess.CompletedProcess(
                    arguments, process.returncode, *process.communicate()
                ), future.result()
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)


def run_sweep(cluster, run_trial, send_counts, job_count=4, stops_at_first=True):
    """Returns the descriptions of the violations. `run_trial` returns whether it is correct, and a description."""
    violations, unreached_counts, trial_ids = [], [], itertools.count()

    def run_one(send_count):
        # The number of sends varies between runs.
        if sum(count <= send_count for count in unreached_counts) >= 8 or violations and stops_at_first:
            return
        trial = Trial(cluster, send_count, f"trial{next(trial_ids)}")
        is_correct, description = run_trial(trial)
        print(
            f"{run_trial.__name__} {send_count} {trial.was_suspended} {'ok' if is_correct else 'VIOLATION'} {description}",
            flush=True,
        )
        if not trial.was_suspended:
            unreached_counts.append(send_count)
        if not is_correct:
            violations.append(f"after send {send_count}: {description}")

    with concurrent.futures.ThreadPoolExecutor(job_count) as executor:
        list(executor.map(run_one, send_counts))
    return violations
