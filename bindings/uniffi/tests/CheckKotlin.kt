// Usage: CheckKotlinKt NETWORK_FILE STATE_DIRECTORY PHRASE PROVIDER_PROCESS_ID...
package checks

import bucketlog.*
import java.io.File
import kotlin.random.Random
import kotlin.test.*
import kotlinx.coroutines.*

fun sendSignal(name: String, processIds: List<String>) {
    val command = listOf("bash", "-c", "kill \"\$@\"", "kill", "-$name") + processIds
    assertEquals(0, ProcessBuilder(command).inheritIO().start().waitFor())
}

suspend fun checkStreams(session: Session) {
    val contents = Random.nextBytes(3_000_000)
    session.createFile("kotlin/large").use { writer ->
        (0 until 3).forEach { writer.writeChunk(contents.copyOfRange(it * 1_000_000, (it + 1) * 1_000_000)) }
        writer.finishFile()
    }
    val file = session.openRange("kotlin/large", offset = 1_000_000u, length = 1_200_000u)
    var received = ByteArray(0)
    while (true) {
        received += file.reader.readChunk(received.size.toULong()) ?: break
    }
    assertContentEquals(contents.copyOfRange(1_000_000, 2_200_000), received)
}

/** Both uploads wait for the providers. The cancelled one would otherwise end first. */
suspend fun checkCancellation(session: Session, processIds: List<String>) = coroutineScope {
    sendSignal("STOP", processIds)
    val cancelled = launch { session.writeFile("kotlin/cancelled", Random.nextBytes(2 shl 20)) }
    val completed = launch { session.writeFile("kotlin/completed", Random.nextBytes(20 shl 20)) }
    delay(500)
    cancelled.cancelAndJoin()
    sendSignal("CONT", processIds)
    completed.join()
    assertFailsWith<BucketlogException.NotFound> { session.readFile("kotlin/cancelled") }
}

fun main(arguments: Array<String>) = runBlocking<Unit> {
    val (networkFile, stateDirectory, phrase) = arguments
    val network = Network(File(networkFile).readText(), stateDirectory, timeoutMs = 120_000u)
    val error = assertFailsWith<BucketlogException.InvalidInput> { network.signIn("no phrase") }
    assertContains(error.message!!, "is invalid")
    assertFailsWith<BucketlogException.Verification> { network.verifyFile("{}") }
    val closure = network.signIn(phrase).use { session ->
        val note = session.openDocument("shared.md")
        note.setContents(note.getContents()!! + ", Kotlin é".toByteArray())
        session.waitUntilSaved("/")
        checkStreams(session)
        checkCancellation(session, arguments.drop(3))
        async(start = CoroutineStart.UNDISPATCHED) { session.waitForStatus(ULong.MAX_VALUE) }
    }
    assertTrue(withTimeout(120_000) { closure.await() }.isClosed)
}
