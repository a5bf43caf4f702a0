"""A shared folder whose member has two devices, `laptop` and `phone`."""

import subprocess


class Share:
    """The profile `owner` has invited the member, who has not accepted yet."""

    def __init__(self, network):
        self.network = network
        network.create_nodes(ledger_count=1)
        network.start_nodes(network.ledger_nodes + network.providers)
        network.run_json("init", profile="owner")
        self.phrase = network.run_json("init", "--device-name", "laptop", profile="laptop")["recovery_phrase"]
        network.run_json("init", "--recover", "--device-name", "phone", profile="phone", input=self.phrase)
        network.run_json("put", "-", "Trip/earlier", profile="owner", input="earlier")
        identity = network.run_json("identity", profile="laptop")["identity"]
        self.invitation = network.run_json("share", "Trip", identity, profile="owner")["invitation"]
        self.bucket = network.run_json("shares", profile="owner")["shares"][0]["bucket"]

    def accept_invitation(self):
        self.network.run_json("accept", self.invitation, "Trip", profile="laptop")

    def run_as_phone(self, action):
        command = ["member-device", self.network.network_file, f"{self.network.directory}/phone", self.bucket, action]
        return subprocess.check_output(command, text=True, timeout=120).strip()

    def check_revoked_phone(self):
        """Returns the result of `run_main`'s test."""
        self.network.run_json("put", "-", "Trip/later", profile="owner", input="later")
        has_access = self.run_as_phone("read") == "true"
        return not has_access, f"the revoked device reads an entry from after its revocation: {has_access}"
