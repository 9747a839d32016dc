package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.GBP;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createBalanceRead;
import static com.hexmoor.server.gateway.Operations.createOpening;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static com.hexmoor.server.gateway.Operations.createUpdate;
import static com.hexmoor.server.gateway.Operations.setReference;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.HoldDetails;
import com.hexmoor.protocol.frame.HoldPart;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One valid frame of every kind, as a starting point for mutation. */
final class SampleFrames {
    private SampleFrames() {}

    static List<Operation> listOperations() {
        Operation exchange = createTransfer(2, USD, 1, 2, 30)
                .addLeg(EUR, 2, -20)
                .addLeg(EUR, 3, 15)
                .addLeg(EUR, 4, 5)
                .addCondition(GBP, 1, 0, 5000);
        exchange.expiresAtMicros = Long.MAX_VALUE - 1;
        return List.of(
                createTransfer(1, USD, 1, 2, 10),
                setReference(exchange, "invoice é".getBytes(StandardCharsets.UTF_8)),
                createTransfer(3, USD, 1, 2, Long.MAX_VALUE),
                createOpening(GBP, 300, 5),
                createUpdate(4, EUR, 1, 50, Operation.STATE_FROZEN));
    }

    static List<Request> listRequests() {
        return List.of(
                new Request.ReadPosition(),
                new Request.CheckHistory(new HistoryMark(7, -1)),
                createBalanceRead(Request.LATEST, EUR, 1, 2, Long.MAX_VALUE),
                new Request.LookupTransfer(3, USD, 0, 1, "admin"),
                new Request.ReadStatement(Request.LATEST, USD, 1, 0, Long.MAX_VALUE, "", 100),
                new Request.ListAccounts(20, GBP, 2, 5, ""),
                new Request.ReadTotals(Request.LATEST, Request.ALL_LEDGERS, "standby-0"),
                new Request.ReadLog(2, 50),
                new Request.ReadEvents("", 2, List.of(EUR, USD), 50, 0),
                new Request.ListNodes(),
                new Request.CreateToken("bank", TokenRole.TRANSFER, List.of(new ScopeRange(USD, 1, 9))),
                new Request.CreateApproval(new Terms(
                        "bank",
                        false,
                        1,
                        2,
                        3,
                        List.of(new Terms.NetAmount(EUR, 1, -5)),
                        List.of(new Terms.BalanceCondition(USD, 2, -1, 7)))),
                new Request.RotateApprovalKey(),
                new Request.CreateApproval(new Terms(
                        "bank",
                        true,
                        0,
                        0,
                        3,
                        List.of(new Terms.NetAmount(EUR, 1, -5)),
                        List.of(),
                        new Terms.HoldTerm(4, "maker"))),
                new Request.ResolveHolds(List.of(new ResolutionItem(EUR, 5, 6, 7, true, 8))),
                new Request.ReadHold(EUR, 5),
                new Request.ListHolds(EUR, 1, 5, 10),
                new Request.CreateToken("bank", TokenRole.READ, List.of(), 5000),
                new Request.ListTokens(),
                new Request.RevokeToken("22"));
    }

    static List<Reply> listReplies() {
        var account = new AccountRecord(1, Long.MIN_VALUE, 7, Operation.STATE_FROZEN);
        var token =
                new Reply.TokenInfo("2", "bank", TokenRole.READ, List.of(new ScopeRange(EUR, 0, Long.MAX_VALUE)), 5000);
        var page = new RecordPage.Builder();
        for (Operation operation : listOperations()) {
            ByteWriter payload = new ByteWriter().writeVarint(1);
            OperationCodec.encode(operation, payload);
            int outcome = Outcome.markDuplicate(Outcome.COMMITTED);
            page.addRecord(page.getRecordCount() + 5, 1000, outcome, 2, payload.getArray(), 0, payload.getLength());
        }
        return List.of(
                new Reply.Failure(ErrorCode.NOT_FOUND, "absent"),
                new Reply.Position(9),
                new Reply.Balances(9, List.of(account)),
                new Reply.Records(9, List.of("", "admin"), page.buildPage()),
                new Reply.Statement(9, List.of(new Reply.Entry(5, 1000, 1, 2, Optional.of("rent"), 5, 95, 7)), "next"),
                new Reply.Events(
                        List.of("admin"),
                        page.buildPage(),
                        BitSet.valueOf(new long[] {2}),
                        "next",
                        true,
                        List.of(EUR),
                        9),
                new Reply.Accounts(9, List.of(account), -1),
                new Reply.Totals(9, List.of(new Reply.LedgerTotal(1, 2, BigInteger.TWO.pow(70), BigInteger.ZERO))),
                new Reply.Nodes(List.of(new Reply.NodeInfo("standby-0", "standby", 0, "localhost", 80, List.of(0, 1)))),
                new Reply.CreatedToken(token, "secret"),
                new Reply.Approval("opaque"),
                new Reply.Resolutions(
                        9,
                        List.of(
                                new ResolutionAnswer.Resolved(HoldState.POSTED, true, false, 9, 10),
                                new ResolutionAnswer.Failed(Reply.Failure.SHUTTING_DOWN))),
                new Reply.Hold(
                        9,
                        new HoldDetails(
                                1,
                                2,
                                "bank",
                                "maker",
                                3,
                                List.of(new Terms.NetAmount(EUR, 1, -5)),
                                HoldState.POSTED,
                                8,
                                4)),
                new Reply.Holds(9, List.of(new HoldPart(5, 3, -5)), true),
                new Reply.Tokens(
                        List.of(
                                token,
                                new Reply.TokenInfo(
                                        "3",
                                        "bank",
                                        TokenRole.MONITOR,
                                        List.of(new ScopeRange(ScopeRange.EVERY_LEDGER, 1, 2)))),
                        3));
    }

    static List<byte[]> listClientFrames() {
        var frames = new ArrayList<>(List.of(encodeFrame(new Hello("secret")::encode)));
        for (Operation operation : listOperations()) {
            frames.add(encodeFrame(out -> {
                SubmitFrame.writeHeader(out, 1, 1000);
                SubmitFrame.writeOperation(out, operation);
            }));
        }
        listRequests().forEach(request -> frames.add(encodeFrame(new RequestFrame(1, 1000, request)::encode)));
        return frames;
    }

    static List<byte[]> listGatewayFrames() {
        var results = new ResultFrame();
        results.addOutcome(4, Outcome.COMMITTED, 100, 1000);
        results.addOutcome(2, Outcome.ID_CONFLICT, 98, 999);
        results.addError(3, new Reply.Failure(ErrorCode.OVERLOADED, "full"));
        results.addError(5, new Reply.Failure(ErrorCode.OVERLOADED, "full"));
        var welcome = new Welcome(Operations.LEDGERS, "bank", TokenRole.READ, List.of(new ScopeRange(USD, 1, 2)));
        var frames = new ArrayList<>(List.of(results.getFrame().toByteArray(), encodeFrame(welcome::encode)));
        listReplies().forEach(reply -> frames.add(encodeFrame(new ReplyFrame(1, reply)::encode)));
        return frames;
    }

    static byte[] encodeFrame(Consumer<ByteWriter> encoder) {
        var out = new ByteWriter();
        encoder.accept(out);
        return out.toByteArray();
    }
}
