"""The three nodes of history.py, and a client that goes on to the next node when one cannot answer."""

import hashlib
import itertools
import json
import os
import subprocess
import time

import requests

# Far beyond any healthy wait, even on a crowded machine.
TIMEOUT_SECONDS = 300
# Each key's tenant, and the services that it is limited to.
KEYS = {"owner": ("a", None), "limited": ("a", ["cart", "svc-1*"]), "neighbour": ("b", None)}


def eventually(what, look):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (seen := look()):
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)
    return seen


def keys_file():
    lines = []
    for key, (tenant, services) in KEYS.items():
        lines += ["[[key]]", f'sha256 = "{hashlib.sha256(key.encode()).hexdigest()}"', f'tenant = "{tenant}"']
        lines += ['scopes = ["read"]', f"services = {json.dumps(services)}"] if services else ['scopes = ["read", "write", "purge", "admin"]']
    return "\n".join(lines)


class Cluster:
    def __init__(self, folder, s3, flags, thresholds_seed):
        self.folder, self.flags, self.thresholds_seed = folder, flags, thresholds_seed
        self.processes, self.turns = {}, itertools.count()
        # Each run has a loopback address of its own, so that its ports are free.
        self.host = "127.{}.{}.{}".format(*(os.getpid() + (1 << 22)).to_bytes(3, "big"))
        self.store = f"--store=s3://stratum/history-{os.getpid()}" if s3 else f"--store={folder}/store"
        self.env = {"AWS_ENDPOINT_URL": s3, "AWS_REGION": "us-east-1"} if s3 else {}
        self.env |= dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "stratum-lab")
        (folder / "keys.toml").write_text(keys_file())

    def address(self, node, port):
        return f"{self.host}:{14_300 + 10 * node + ['http', 'grpc', 'peer'].index(port)}"

    def start_stopped(self, binary):
        for node in {0, 1, 2} - self.processes.keys():
            flags = [f"--{port}={self.address(node, port)}" for port in ["http", "grpc", "peer"]]
            flags += [self.store, f"--keys={self.folder}/keys.toml", f"--cache-dir={self.folder}/cache{node}", *self.flags]
            # Nodes plan a shared scan each for itself, so they must have the same thresholds, as those of one release do.
            env = self.env | {"STRATUM_SHRINK_THRESHOLDS": str(self.thresholds_seed)}
            with open(self.folder / f"node{node}.log", "ab") as log:
                # The node ends with this thread, even if that is killed.
                command = ["setpriv", "--pdeathsig=KILL", binary, "serve", *flags]
                self.processes[node] = subprocess.Popen(command, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self, *nodes):
        for process in [self.processes.pop(node) for node in nodes]:
            process.kill()
            process.wait()

    def leader(self):
        addresses = [self.address(node, "peer") for node in range(3)]
        return addresses.index(eventually("a node leads", lambda: self.call("owner", "GET", "/api/v1/status")["leader"]))

    def upgrade(self, binary):
        # Nodes of the last release are still listed for a while after their death.
        run = lambda: subprocess.run([binary, "upgrade", self.store], env=self.env, capture_output=True).returncode == 0
        eventually("the feature level is raised", run)

    def call(self, key, method, path, headers=None, **request):
        """The last line of an answer that is not stale. Any failure that is not retryable ends the run."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        headers = {"Authorization": f"Bearer {key}", **(headers or {})}
        while True:
            for node, process in list(self.processes.items()):
                assert process.poll() is None or self.processes.get(node) is not process, f"node {node} ended by itself"
            url = f"http://{self.address(next(self.turns) % 3, 'http')}{path}"
            try:
                with requests.Session() as session:
                    session.trust_env = False
                    response = session.request(method, url, headers=headers, timeout=TIMEOUT_SECONDS, **request)
                said = response.text[-2000:]
                if response.status_code not in (429, 503):
                    assert response.ok, f"{path} {request.get('json')}: {response.status_code} {said}"
                    answer = json.loads(response.content.splitlines()[-1])
                    if not (answer.get("stale") or answer.get("retryable") or response.headers.get("Stratum-Stale") == "true"):
                        assert "error" not in answer and not answer.get("partial"), f"{path} {request.get('json')}: {said}"
                        # Jaeger's API has it in a header.
                        return {"snapshot": int(response.headers.get("Stratum-Snapshot", 0))} | answer
            except (requests.ConnectionError, requests.exceptions.ChunkedEncodingError) as error:
                said = error
            assert time.monotonic() < deadline, f"{path} was never answered: {said}"
            time.sleep(0.05)
