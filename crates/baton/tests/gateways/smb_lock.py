"""`smb_lock.py FILE HOST:PORT...` asks each server in turn for an exclusive lock on the file's first byte.

It opens the file only for reading, keeps its locks until it ends, and prints each answer. `smbclient` cannot make
these calls. The messages are those of SMB 2.1, and the user is `tests`, whose password is `secret`.
"""

import hmac
import os
import socket
import struct
import sys

USER = "tests"
NT_HASH = bytes.fromhex("878d8014606cda29677a44efa1353fc7")
NEGOTIATE, SESSION_SETUP, TREE_CONNECT, CREATE, LOCK = 0, 1, 3, 5, 10
PENDING, MORE_PROCESSING_REQUIRED = 0x103, 0xC0000016
CONFLICTS = (0xC0000054, 0xC0000055)
NTLM_FLAGS, GENERIC_READ, EXCLUSIVE_AT_ONCE = 0x00888205, 0x120089, 0x12


def wide(text: str) -> bytes:
    return text.encode("utf-16le")


def field(message: bytes, form: str, at: int) -> int:
    return int(struct.unpack_from("<" + form, message, at)[0])


class Client:
    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        self.link = socket.create_connection((host, int(port)), 60).makefile("rwb")
        self.number = self.session = self.tree = 0
        self.call(NEGOTIATE, struct.pack("<HHHHI16sQH", 36, 1, 1, 0, 0, os.urandom(16), 0, 0x210))
        self.log_in()
        path = wide(f"\\\\{host}\\farm")
        self.tree = field(self.call(TREE_CONNECT, struct.pack("<HHHH", 9, 0, 72, len(path)) + path), "I", 36)

    def call(self, command: int, body: bytes, allowed: tuple[int, ...] = ()) -> bytes:
        head = (b"\xfeSMB", 64, 1, 0, command, 16, 0, 0, self.number, 0, self.tree, self.session)
        message = struct.pack("<4sHHIHHIIQIIQ16x", *head) + body
        self.number += 1
        self.link.write(len(message).to_bytes(4, "big") + message)
        self.link.flush()
        while True:
            reply = self.link.read(int.from_bytes(self.link.read(4), "big"))
            if (status := field(reply, "I", 8)) != PENDING:
                assert status in (0, *allowed), f"command {command} gave {status:#x}"
                return reply

    def send_token(self, kind: int, rest: bytes) -> bytes:
        token = b"NTLMSSP\0" + struct.pack("<I", kind) + rest
        head = struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0)
        return self.call(SESSION_SETUP, head + token, (MORE_PROCESSING_REQUIRED,))

    def log_in(self) -> None:
        reply = self.send_token(1, struct.pack("<I16x", NTLM_FLAGS))
        self.session = field(reply, "Q", 40)
        challenge = reply[reply.index(b"NTLMSSP\0") :]
        target = challenge[field(challenge, "I", 44) :][: field(challenge, "H", 40)]
        blob = b"\1\1" + bytes(14) + os.urandom(8) + bytes(4) + target + bytes(4)
        key = hmac.digest(NT_HASH, wide(USER.upper()), "md5")
        parts = [bytes(24), hmac.digest(key, challenge[24:32] + blob, "md5") + blob, b"", wide(USER), b"", b""]
        places, at = b"", 64
        for part in parts:
            places += struct.pack("<HHI", len(part), len(part), at)
            at += len(part)
        self.send_token(3, places + struct.pack("<I", NTLM_FLAGS) + b"".join(parts))

    def lock(self, file: str) -> bool:
        name = wide(file)
        how = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0, 2, 0, 0, GENERIC_READ, 0, 7, 1, 0, 120, len(name), 0, 0)
        handle = self.call(CREATE, how + name + b"\0")[128:144]
        request = struct.pack("<HHI16sQQII", 48, 1, 0, handle, 0, 1, EXCLUSIVE_AT_ONCE, 0)
        return field(self.call(LOCK, request, CONFLICTS), "I", 8) == 0


if __name__ == "__main__":
    clients = [Client(address) for address in sys.argv[2:]]
    for client in clients:
        print("granted" if client.lock(sys.argv[1]) else "refused")
