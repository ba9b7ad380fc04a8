package items;

import clonesafe.Clonesafe;
import clonesafe.Ledger;
import com.amazonaws.services.lambda.runtime.Context;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crac.Core;

/** Uses both kinds of hooks, Lambda's context, the ledger, a secret and a default JDBC pool. */
public final class Handler {
    public record Request(String name, int entryCount, String error, String text) {}

    private final List<String> events = new ArrayList<>();
    private final HikariDataSource pool = new HikariDataSource();

    public Handler() throws ReflectiveOperationException, SQLException {
        Clonesafe.registerBeforeCheckpoint(() -> recordEvent("before"));
        Clonesafe.registerAfterRestore(() -> recordEvent("after"));
        Core.registerResource(this::recordEvent);
        // Nothing in this function refers to the resource.
        System.gc();
        pool.setJdbcUrl(System.getenv("JDBC_DATABASE_URL"));
        // The driver prepares a statement on the server at its fifth execution.
        for (int index = 0; index < 6; index++) {
            countItems("");
        }
    }

    private void recordEvent(String name) {
        if (name.equals(System.getenv("FAILING_HOOK"))) {
            throw new IllegalStateException(name + " failed on purpose");
        }
        events.add(name);
    }

    private long countItems(String name) throws SQLException {
        return runQuery("SELECT count(*) FROM items WHERE name = ?", name);
    }

    private long runQuery(String sql, String parameter) throws SQLException {
        try (Connection connection = pool.getConnection();
                PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setString(1, parameter);
            ResultSet rows = statement.executeQuery();
            rows.next();
            return rows.getLong(1);
        }
    }

    public Map<String, Object> handleRequest(Request request, Context context) throws SQLException {
        context.getLogger().log("inserting " + request.name());
        runQuery("INSERT INTO items VALUES (?) RETURNING 1", request.name());
        new Ledger().stageEntries(context.getAwsRequestId(), Collections.nCopies(request.entryCount(), request.name()));
        if (request.error() != null) {
            throw new ArithmeticException(request.error());
        }
        return Map.of(
                "events", events,
                "identity", Clonesafe.getIdentity(),
                "function_name", context.getFunctionName(),
                "has_time_left", context.getRemainingTimeInMillis() > 0,
                "secret", Clonesafe.getSecret("api-key").exposeSecret(),
                "pool_size", pool.getMaximumPoolSize(),
                "row_count", countItems(request.name()),
                "text", Objects.toString(request.text(), ""));
    }
}
