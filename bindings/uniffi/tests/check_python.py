"""Usage: check_python.py NETWORK_FILE STATE_DIRECTORY PHRASE PROVIDER_PROCESS_ID..."""

import asyncio
import contextlib
import os
import signal
import sys
from collections.abc import Awaitable, Iterator
from pathlib import Path

from bucketlog import (
    Access,
    BucketlogError,
    ByteReader,
    ErrorKind,
    Network,
    SaveState,
    Session,
    create_recovery_key,
    decrypt_recovery_key,
    generate_phrase,
)

network_file, state_directory, phrase, *process_ids = sys.argv[1:]
genesis = Path(network_file).read_text()


@contextlib.contextmanager
def pause_providers() -> Iterator[None]:
    for process_id in process_ids:
        os.kill(int(process_id), signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(int(process_id), signal.SIGCONT)


async def assert_error(call: Awaitable[object], expected_type: type, expected_text: str) -> None:
    [error] = await asyncio.gather(call, return_exceptions=True)
    assert type(error) is expected_type and expected_text in str(error), error


async def read_all(reader: ByteReader) -> bytes:
    contents = b""
    while (chunk := await reader.read_chunk(len(contents))) is not None:
        assert await reader.read_chunk(len(contents)) == chunk
        contents += chunk
    await assert_error(reader.read_chunk(len(contents) + 1), BucketlogError.InvalidInput, f"expected {len(contents)}")
    return contents


async def check_streams(session: Session) -> None:
    pieces = [os.urandom(700_000) for _ in range(5)]
    writer = session.create_file("python/large")
    for piece in pieces:
        await writer.write_chunk(piece)
    await writer.finish_file()
    await session.rename_tree("python/large", "python/renamed")
    contents = b"".join(pieces)
    assert await read_all((await session.open_range("python/renamed")).reader) == contents
    file = await session.open_range("python/renamed", offset=1_000_000, length=1_200_000)
    assert file.byte_count == len(contents) and await read_all(file.reader) == contents[1_000_000:2_200_000]
    Path(state_directory, "archive").write_bytes(await read_all(await session.export_archive()))


async def check_cancellation(session: Session) -> None:
    """Both uploads wait for the providers. The cancelled one would otherwise end first."""
    with pause_providers():
        cancelled = asyncio.create_task(session.write_file("python/cancelled", os.urandom(2 << 20)))
        completed = asyncio.create_task(session.write_file("python/completed", os.urandom(20 << 20)))
        await asyncio.sleep(0.5)
        assert cancelled.cancel()
        await asyncio.wait([cancelled])
    await completed
    await assert_error(session.read_file("python/cancelled"), BucketlogError.NotFound, "python/cancelled")


async def check_order(session: Session) -> None:
    """Overlapping edits apply in the order of their tasks. The last one is a removal, so no file remains."""
    document = await session.open_document("python/ordered")
    for _ in range(25):
        await asyncio.gather(*(document.set_contents(text) for text in (b"a", b"ab", b"abc")))
        assert await document.get_contents() == b"abc"
    await document.remove_file()
    await session.wait_until_saved("/")


async def check_offline_edit() -> None:
    network = Network(genesis, f"{state_directory}/offline", timeout_ms=120_000)
    (await network.sign_in(phrase)).end_session()
    with pause_providers():
        session = await Network(genesis, f"{state_directory}/offline", timeout_ms=500).sign_in(phrase)
        await assert_error(session.read_file("shared.md"), BucketlogError.Unavailable, "")
        await session.create_document("python/offline").set_contents(b"offline")
        status = session.get_status()
        while not (errors := [edit.error for edit in status.failed_edits] + [status.error] * bool(status.error)):
            status = await session.wait_for_status(status.revision)
        assert errors[0] is not None and errors[0].kind == ErrorKind.UNAVAILABLE, errors
        assert (await session.list_documents("python/offline"))[0].state == SaveState.UNSAVED
        session.end_session()
        await assert_error(session.wait_until_saved("/"), BucketlogError.Unavailable, "unsaved edits")
    session = await network.sign_in(phrase)
    await session.wait_until_saved("/")
    await session.create_document("python").set_contents(b"a file in place of a directory")
    await assert_error(session.wait_until_saved("/"), BucketlogError.InvalidInput, "python")


async def check_devices(network: Network) -> None:
    recovery_key = await create_recovery_key(phrase, "a long enough password")
    await assert_error(decrypt_recovery_key(recovery_key, "another long password"), BucketlogError.InvalidInput, "")
    recovered_phrase = await decrypt_recovery_key(recovery_key, "a long enough password")
    tablet = await network.sign_in(await network.enroll_device(recovered_phrase, "tablet"))
    pairing, phone_network = await tablet.start_pairing(), Network(genesis, f"{state_directory}/phone", 120_000)
    key, name = await asyncio.gather(phone_network.pair_device(pairing.get_code(), "phone"), pairing.wait_for_device())
    phone = await phone_network.sign_in(key)
    await phone.write_file("python/phone", b"paired")
    assert (await tablet.list_history("python/phone"))[-1].device_name == name == "phone"
    assert await tablet.revoke_device("phone") == ["phone"]
    assert [device.name for device in await tablet.list_devices()][1:] == ["tablet"]
    await assert_error(phone.write_file("python/revoked", b""), BucketlogError.Refused, "")


async def check_sharing(session: Session) -> None:
    member = await Network(genesis, f"{state_directory}/member", 120_000).sign_up(generate_phrase())
    invitation = await session.share_folder("trip", member.get_identity(), Access.WRITE)
    assert await member.accept_share(invitation, "family") == session.get_identity()
    file = await member.write_file("family/plan", b"from the member")
    assert (await session.read_file("trip/plan")).contents == b"from the member"
    assert '"checkpoint"' in await member.prove_file_version("family/plan", file.version.number)
    assert [grant.key for grant in (await session.list_shares())[0].members] == [member.get_identity()]
    await session.unshare_folder("trip", member.get_identity())
    await assert_error(member.write_file("family/later", b""), BucketlogError.Refused, "")


async def check_unreferenced_session(session: Session) -> None:
    """A document keeps its session running, and no other one of that directory would save its edit."""
    other_network = Network(genesis, f"{state_directory}/unreferenced", timeout_ms=120_000)
    note = await (await other_network.sign_in(phrase)).open_document("python/unreferenced")
    await note.set_contents(b"text")
    status = session.get_status()
    while not await session.list_documents("python/unreferenced"):
        status = await asyncio.wait_for(session.wait_for_status(status.revision), 120)
    await session.delete_tree("python/unreferenced")


async def main() -> None:
    network = Network(genesis, f"{state_directory}/online", timeout_ms=120_000)
    await assert_error(network.sign_in("no phrase"), BucketlogError.InvalidInput, "is invalid")
    await assert_error(network.sign_in(generate_phrase()), BucketlogError.NotFound, "owns no bucket")
    session = await network.sign_in(phrase)
    note = await session.open_document("shared.md")
    await note.set_contents((await note.get_contents() or b"") + ", Python é".encode())
    await session.wait_until_saved("/")
    assert [result.failure for result in await session.audit_providers()] == [None] * 3
    await check_streams(session)
    await check_cancellation(session)
    await check_order(session)
    await check_unreferenced_session(session)
    await check_devices(network)
    await check_sharing(session)
    await check_offline_edit()


asyncio.run(main())
