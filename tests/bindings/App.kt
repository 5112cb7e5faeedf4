// A minimal driver's app on the Kotlin bindings. `app.py` is the same program in Python.
//
// Usage: AppKt WALLET_DIRECTORY COMMAND ARGUMENT...

import cowbridge.phone.Outcome
import cowbridge.phone.PlugIn
import cowbridge.phone.Receipt
import cowbridge.phone.StopRequest
import cowbridge.phone.VoucherState
import cowbridge.phone.Wallet
import cowbridge.phone.WalletException
import java.io.File
import java.net.Socket

const val TIMEOUT_MS = 30_000
const val WINDOW_BYTES = 2_000_000u

fun getUnixTime(): Long = System.currentTimeMillis() / 1_000

fun runContact(wallet: Wallet, port: Int, requestedWh: UInt, stopsSessions: Boolean = false): Outcome =
    Socket("127.0.0.1", port).use { link ->
        link.soTimeout = TIMEOUT_MS
        wallet.beginContact(PlugIn(getUnixTime(), requestedWh, 0u, WINDOW_BYTES)).use { contact ->
            if (stopsSessions) contact.requestStop(StopRequest.All)
            val buffer = ByteArray(32_768)
            try {
                link.outputStream.write(contact.takeOutput())
                while (!contact.isDone()) {
                    val byteCount = link.inputStream.read(buffer)
                    if (byteCount < 0) break
                    contact.receiveBytes(buffer.copyOf(byteCount))
                    link.outputStream.write(contact.takeOutput())
                }
            } finally {
                contact.finish()
            }
            contact.getOutcome()
        }
    }

fun formatReceipt(receipt: Receipt) = "${receipt.charger} paid_wh=${receipt.paidWh} advanced_wh=${receipt.advancedWh}"

fun runCommand(directory: String, command: String, arguments: List<String>) {
    if (command == "create") {
        return Wallet.create(directory, File(arguments[0]).readBytes()).use { it.setHomeValley(arguments[1]) }
    }
    val now = getUnixTime()
    Wallet.load(directory).use { wallet ->
        when (command) {
            "plan" -> wallet.planStop(arguments[0], arguments[1].toUInt(), now)
            "request" -> File(arguments[1]).writeBytes(wallet.requestTopUp(arguments[0].toUInt(), now))
            "keep" -> wallet.setReserveMinimum(arguments[0].toUInt())
            "draw" -> File(arguments[0]).writeBytes(wallet.requestReserve(now) ?: ByteArray(0))
            "apply" -> {
                wallet.applyAnswer(File(arguments[0]).readBytes(), now)
                wallet.getBalance(now).available.forEach { println("${it.charger} ${it.amountWh}") }
            }
            "stop" -> runContact(wallet, arguments[0].toInt(), 0u, stopsSessions = true).sessions.forEach {
                println("${it.paidWh} ${it.progress.phase.name}")
            }
            "plug-in" -> {
                val outcome = runContact(wallet, arguments[0].toInt(), arguments[1].toUInt())
                outcome.receipt?.let {
                    File(arguments[2]).writeBytes(it.encoded)
                    println(formatReceipt(it))
                }
                outcome.refusal?.let { refusal ->
                    println((listOf(refusal.name) + outcome.nearestCredit.map { it.charger }).joinToString(" "))
                }
            }
            "redeem" -> {
                wallet.addVoucher(arguments[1])
                runContact(wallet, arguments[0].toInt(), 0u).vouchers.forEach {
                    println("${it.charger} ${(it.state as? VoucherState.Redeemed)?.amountWh ?: 0u}")
                }
            }
            "forget" -> {
                wallet.removeVoucher(arguments[0])
                println("${wallet.listVouchers().size} ${if (wallet.isGuest()) "guest" else "member"}")
            }
            "verify" -> println(formatReceipt(wallet.verifyReceipt(File(arguments[0]).readBytes())))
            "receipts" -> wallet.listReceipts().forEach { println("${formatReceipt(it.receipt)} ${it.status.name}") }
            "back-up" -> Wallet.restore(arguments[0], wallet.backUp()).use { println(it.getDriver()) }
            else -> error("unknown command=$command")
        }
    }
}

fun main(arguments: Array<String>) {
    try {
        runCommand(arguments[0], arguments[1], arguments.drop(2))
    } catch (error: WalletException) {
        println(error::class.simpleName)
    }
}
