// Like the example `autosave` of bucketlog-api. Usage: AutosaveKt NETWORK_FILE STATE_DIRECTORY EDIT_COUNT
package benchmarks

import bucketlog.*
import java.io.File
import kotlin.random.Random
import kotlin.system.measureNanoTime
import kotlinx.coroutines.*

fun main(arguments: Array<String>) = runBlocking {
    val session = Network(File(arguments[0]).readText(), arguments[1]).signUp(generatePhrase())
    val note = session.openDocument("note")
    val times = List(arguments[2].toInt()) {
        delay(20)
        measureNanoTime {
            note.setContents(Random.nextBytes(4096))
            session.waitUntilSaved("note")
        }
    }
    println("%.2f".format(times.sorted()[times.size / 2] / 1e6))
}
