package com.hexmoor.testing.audit;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Opens an audit's accounts. One that an earlier run opened with other values is used as it is. */
final class AccountSetup implements ResultListener {
    private static final int BATCH_SIZE = 10_000;
    private static final int MAX_IN_FLIGHT = 4 * BATCH_SIZE;

    private final HexmoorClient client;
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
    private final OperationBatch batch = new OperationBatch();
    private volatile @Nullable HexmoorException failure;

    private AccountSetup(HexmoorClient client) {
        this.client = client;
    }

    static void openAccounts(HexmoorClient client, AuditWorkload workload) {
        AccountSetup setup = new AccountSetup(client);
        workload.forEachOpening(opening -> {
            setup.batch.add(opening, 0);
            if (setup.batch.getCount() == BATCH_SIZE) {
                setup.sendBatch();
            }
        });
        setup.sendBatch();
        setup.acquirePermits(MAX_IN_FLIGHT);
    }

    /** Opens new accounts, and throws {@link HexmoorException} unless all of them commit. */
    static void openAccounts(HexmoorClient client, List<? extends LedgerOperation> openings) {
        for (Result result : client.submitAll(openings).join()) {
            if (!result.isCommitted()) {
                throw new HexmoorException(result.code(), "cannot open an account: " + result);
            }
        }
    }

    @Override
    public void onOutcome(long tag, int outcome, long position, long timeMillis) {
        permits.release();
    }

    @Override
    public void onFailure(long tag, ResultCode code, String message) {
        failure = new HexmoorException(code, "cannot open an account: " + message);
        permits.release();
    }

    private void sendBatch() {
        acquirePermits(batch.getCount());
        client.submitBatch(batch, this);
        batch.clear();
    }

    private void acquirePermits(int count) {
        permits.acquireUninterruptibly(count);
        HexmoorException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }
}
