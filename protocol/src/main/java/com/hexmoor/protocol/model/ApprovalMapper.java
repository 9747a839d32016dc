package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Terms;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Converts approvals and their terms to the binary protocol. It checks only what the encoding cannot represent. */
public final class ApprovalMapper {
    private ApprovalMapper() {}

    /** Converts source, or throws {@link HexmoorException} with invalid_request or unknown_ledger. */
    public static Terms createTerms(ApprovalTerms source, LedgerCodes ledgers) {
        TransferId id = source.transferId();
        if ((id != null) == source.reusable()) {
            throw new HexmoorException(
                    ResultCode.INVALID_REQUEST, "an approval needs either a transfer_id or \"reusable\": true");
        }
        long expiresAtMicros;
        try {
            OperationMapper.checkCount("legs", source.legs().size(), Terms.MAX_LEGS, "elements");
            OperationMapper.checkCount("conditions", source.conditions().size(), Operation.MAX_CONDITIONS, "elements");
            expiresAtMicros = OperationMapper.convertToMicros(source.expiresAt());
        } catch (HexmoorException e) {
            throw new HexmoorException(ResultCode.INVALID_REQUEST, e.getMessage());
        }
        return new Terms(
                source.submitter(),
                source.reusable(),
                id == null ? 0 : id.high(),
                id == null ? 0 : id.low(),
                expiresAtMicros,
                source.legs().stream()
                        .map(leg -> new Terms.NetAmount(ledgers.getIndex(leg.ledger()), leg.account(), leg.amount()))
                        .toList(),
                source.conditions().stream()
                        .map(condition -> new Terms.BalanceCondition(
                                ledgers.getIndex(condition.ledger()),
                                condition.account(),
                                condition.minBalance(),
                                condition.maxBalance()))
                        .toList());
    }

    static void fillApprovals(List<String> approvals, Operation target) {
        OperationMapper.checkCount("approvals", approvals.size(), RecordPayload.MAX_APPROVERS, "elements");
        for (int index = 0; index < approvals.size(); index++) {
            byte[] bytes = approvals.get(index).getBytes(StandardCharsets.UTF_8);
            OperationMapper.checkCount(
                    "approvals[" + index + "]", bytes.length, FrameLimits.MAX_APPROVAL_BYTES, "bytes");
            target.approvals[index] = bytes;
        }
        target.approvalCount = approvals.size();
    }
}
